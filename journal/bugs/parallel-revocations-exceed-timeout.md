# Hundreds of commands at once exceed their timeout

- **Status:** open
- **Found by:** a model that wrote none of the code.
- **Symptom:** On four busy cores, 534 of 800 parallel revocations succeeded. The others timed out.
- **Cause:** Each command makes its own handshakes with all replicas, and its timeout includes its wait for a processor.
- **Fix:** None. [The fix of the connection limit](connection-limit-starves-parallel-revocations.md) records a failed attempt.
- **Test:** `testing/system/test_parallel_commands.py`, expected to fail. It uses one core, 200 commands and a
  timeout of 1 s.
