# A robot with an old trust bundle got no lease behind a thin uplink

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** With a bundle eight epochs older than the gateway's and an uplink of 0.5 Mbit/s, there was no lease after 100 s. The gateway
  received 5.3 MB meanwhile, and briefly lost its certificate.
- **Cause:** The gateway asked one more replica every second while the earlier copies were arriving. Seven copies need 28 s, each request
  ended after 10 s, and the next attempt started over.
- **Fix:** No further replica is asked while more than f responses advance, or sooner than the fastest response took. A gateway's request
  now fails after 5 s without progress, or 60 s in all. That also covers the directory, whose seven copies can need 7 s, and zone names.
  The lease now arrives after 29 s and 1.8 MB.
- **Cost:** A faulty replica can hold a request to itself for 60 s instead of 5 or 10. Two that trickle delay the fetch by two response times more.
- **Test:** `testing/system/test_slow_links.py`.
