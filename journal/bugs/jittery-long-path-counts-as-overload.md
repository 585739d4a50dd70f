# A longer path with jitter counts as an overload

- **Status:** open
- **Found by:** `test_long_round_trip_ends_no_trust`, on a machine with a load average of 400 on 32 cores.
- **Symptom:** After a step of the round trip to 300 ms, robots lacked key proofs in 641 of 1,000 samples, against a limit of 60. The test passed at a load of about 250.
- **Cause:** Probably this, by reading: a gateway attributes a delay to the path only if three samples in a row agree within a sixteenth, or five once the robot sheds.
  Scheduling delays, or a cellular link's jitter, exceed that. The robot then sheds its proofs, and its samples are 2 s apart.
- **Fix:** Not attempted. A queue shrinks when robots shed and a path does not, so the gateway could take the lowest delay after some seconds of shedding without loss as the path's.
- **Test:** `testing/system/test_gateway_changes.py` shows it only on an overloaded machine.
