# A faulty replica can read the log again and again (K7)

- **Status:** open
- **Found by:** a model that wrote none of the code, by reading.
- **Symptom:** One peer got a log of 127 kB 40 times in 10 s.
- **Cause:** A repeated request for blocks is answered every 250 ms, because a correct peer may have lost the response. Only the peer's
  share of CPU time limits the bytes.
- **Fix:** Not attempted. A backoff must not slow a correct replica that restarts with an old disk.
- **Test:** `peer_that_repeats_its_requests_for_ten_seconds_gets_the_log_at_most_twice` in `testing/dst/tests/simulation/replica/bursts.rs`,
  expected to fail.
