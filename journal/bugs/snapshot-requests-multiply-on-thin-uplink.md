# A starting gateway downloaded ten times what it needed

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** Behind 0.5 Mbit/s, a gateway with 4,000 grants served leases after about 50 s and 3,100 kB.
- **Cause:** It asked another replica for the snapshot every 0.2 to 2 s, even while earlier ones were arriving. It also kept only a flag for
  each replica's requests, and so rejected the answer to a second one.
- **Fix:** The gateway counts requests, skips a replica whose snapshot advances, and asks nobody while more than f advance. That alone
  left it unready for 27 s. So a starting gateway waits 1 s for the first bytes, and up to 15 s for a single snapshot that advances.
  It is now ready after 18 s and 900 kB, which includes the wait of `/readyz` for sessions.
- **Cost:** Faulty replicas that trickle a snapshot delay a gateway's start by up to 15 s more. A silent first source delays it by 1 s
  instead of 0.2 s, and a second one by 2 s instead of 0.4 s. A gateway that is serving waits no longer for faulty replicas than before.
- **Test:** `testing/system/test_slow_links.py`, and the tests of the gateway's `subscriber/site_sync.rs`.
