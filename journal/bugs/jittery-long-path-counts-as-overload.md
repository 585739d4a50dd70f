# A longer path with jitter counts as an overload

- **Status:** fixed
- **Found by:** `test_long_round_trip_ends_no_trust`, on a machine with a load average of 400 on 32 cores.
- **Symptom:** After a step of the round trip to 300 ms, robots lacked key proofs in 641 of 1,000 samples, against a limit of 60. The test passed at a load of about 250.
- **Cause:** A gateway attributed a delay to the path only if three samples in a row agreed within a sixteenth, or five once the robot sheds.
  Scheduling delays, or a cellular link's jitter, exceed that. The robot then sheds its proofs, and its samples are 2 s apart.
  With 40 ms of jitter in each direction, 603 and 730 samples lacked proofs.
- **Fix:** Fewer than nine robots fill no channel, so two of their samples without loss may differ by half if the uplink shows the delay too. In a larger group five may, once a robot has shed its proofs for 8 s without a deferral.
  The same test then had 0 and 1 such samples. With three samples it had 10, 25 and 94. Two runs were too few: it later failed with 122.
- **Second cause:** A backup gateway gets a robot's timestamps, but rarely a report of its round trip. It took the missing report as a contradiction, and after 4 s attributed the uplink's 150 ms to a clock that had lost time.
  When the robot then changed its primary, the reports showed 300 ms in the downlink alone, which counts as a queue.
  One such gateway withheld the proofs of one reply (a gap of 0.3 s), and two made the robot shed for up to 9 s. A trace of each sync showed this. The first guess, that retries discard the path's samples, was wrong: the gaps began 8 s or more after the step.
- **Second fix:** With fewer than nine robots, a sync without a report does not contradict an uplink delay of up to 500 ms.
  Samples without proofs of 1,000, with 40 runs at once on 16 cores:

  | Jitter | Runs | Before: least, median, most | Before: runs above 60 | After: most |
  |---|---|---|---|---|
  | 40 ms | 32 | 10, 139, 315 | 19 | 0 |
  | None | 8 | 0, 0, 11 | 0 | 0 |

  Four runs of 4,500 samples with jitter also had none.

- **Limit:** A larger group is slowed for about 15 s after such a step. Only shedding tells it from a queue.
- **Test:** `test_long_round_trip_ends_no_trust` with jitter, and `shedding.rs` in the gateway's tests.
