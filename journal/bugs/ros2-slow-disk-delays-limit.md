# A slow disk delayed the ROS 2 adapter's speed limit

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** With each `fsync` taking 3 s, the robot kept full speed for 5 s beside a revoked neighbour.
- **Cause:** The only control loop wrote the state file and the log itself.
- **Fix:** One thread stores the newest limits and retries after a failure. Another writes the log from a bounded queue. The
  VDA 5050 bridge logged while it held the lock of its pauses, and now has the same queue.
- **Cost:** A limit is published before it is durable, so a crash before the write [forgets it](ros2-kill-forgets-limit.md), as it did before the
  publication. Log records beyond 1,024 are dropped while standard error is blocked. The restart test now waits for the file
  before it kills the adapter.
- **Test:** `testing/system/test_ros2_limits.py`, and the tests of the blocked write and of logging
  in `integrations/tests/test_ros2_faults.py`.
