# A killed ROS 2 adapter forgets an input limit

- **Status:** fixed
- **Found by:** a model that wrote none of the code, by comparing documents.
- **Symptom:** After a kill between a limit's arrival and the end of its write, the next adapter lacked that limit. So did 0.3.0, but it had not yet published it.
- **Cause:** The start ignored the temporary file, which is complete while a slow disk syncs it.
- **Partial fix:** The start takes the lower limit of both files, at no cost.
- **What remains:** A kill before the temporary file is written, which waits for the previous write. A write in the control loop
  [delayed revocations](ros2-slow-disk-delays-limit.md). Publishing a limit only after its write would lose it all the same, and slow the robot later.
- **Test:** `test_lower_limit_survives_a_kill_during_a_write` and `test_expected_failure_limit_survives_a_kill_before_its_write` in
  `integrations/tests/test_ros2_faults.py`.
- **Replacement:** The adapter no longer stores limits; see [ros2-inputs](../ros2-inputs.md) and `testing/system/test_ros2_limits.py`.
