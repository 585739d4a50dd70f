# Parallel commands from one host use up its connections

- **Status:** open
- **Found by:** a model that wrote none of the code.
- **Symptom:** 400 revocations from one host took 31 s instead of 16. While 130 commands hold their connections, a further revocation from
  that host times out on a healthy cluster.
- **Cause:** A replica admits 256 connections from one host, and each command opens two. Each replica admits other commands, so a command
  can hold less than a quorum.
- **Fix:** Not attempted. A higher limit only moves the threshold, and weakens the protection against one host. Commands of one host would
  have to share connections or queue.
- **Test:** `testing/regressions/transport/connection-limit-starves-parallel-revocations.py`, expected to fail.
