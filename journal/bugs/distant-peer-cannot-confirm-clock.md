# One slow link keeps five working replicas from issuing leases

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** renewals need five working replicas, each with "a round trip of at most 400 ms to four" peers (`docs/deployment.md`).
- **Symptom:** replicas 0 and 1 have a round trip of 440 ms, and all other links are fast. `status` says that two more may fail. Replicas 5 and 6 stop,
  and leases continue. Then replica 0 restarts, and stays at "the peers have not confirmed the wall clock". No robot has a lease until another replica returns.
- **Cause:** `attester/clock_monitor.rs` discards each sample above `ROUND_TRIP_MAX`, and needs four peers. To tolerate any two faults, a replica therefore
  needs 400 ms to all six peers, not to four. `status` names neither the slow link nor this cause.
- **Fix:** a sample of 400 ms that agrees proves a true offset of at most 500 ms. A slower sample now counts if it proves that same bound, or a disagreement.
  It never replaces a current faster one, and two of the four confirming peers must still be within 400 ms. So the largest clock error that can pass is unchanged.
- **Second fix:** a round trip of R leaves the offset uncertain by R / 2, so a peer over 800 ms away may never prove that bound. Three such proofs include a correct peer's, so
  the fourth peer now only has to agree within its uncertainty, at up to 2 s. With at most two faulty peers, the largest clock error that can pass is again unchanged.
- **Not possible:** with two near and two distant peers, both near ones can lie, and no measurement bounds the error below R / 2. So `docs/deployment.md` now asks for 800 ms to a fifth peer.
- **Cost:** none.
- **Test:** `testing/system/test_replica_links.py`, and
  `r7_two_distant_peers_confirm_a_clock_only_within_the_bound_of_precise_samples` and the test after it, in `attester/clock_monitor.rs`.
