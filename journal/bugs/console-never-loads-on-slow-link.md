# The console never loaded on a link of 1 Mbit/s

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** With 4,000 robots, the console showed no site after 90 s and 11.7 MB.
- **Cause:** A read asks all replicas. It asked again 100 ms after each answer and after 3 s without one, while the other answers
  were still arriving. Its timeout then discarded everything, and the next read started over.
- **Fix:** That of [the backup](backup-fails-on-slow-link.md). Also, a replica whose answer was slow is not asked again while the rest of
  a quorum is arriving. The console now loads in 20 s with 3.0 MB. Reads before a revocation by ID, and the console's polls, keep a
  fixed deadline, so that no transfer delays them.
- **Cost:** A read that is arriving can outlast `--timeout`.
- **Test:** `testing/system/test_slow_links.py`, and
  `request_is_deferred_only_while_a_needed_response_advances`.
