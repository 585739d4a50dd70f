# Short stalls after a long one keep the ROS 2 adapter at zero

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** after one stall of 0.7 s, 28 of 28 new commands became zero while stalls of 0.25 s recurred. No release has this bug.
- **Cause:** `StallTracker`, from [an earlier fix](ros2-forwards-expired-command.md), kept the longest stall until the latest one had drained.
- **Fix:** each stall expires after its own 0.2 s of running time. A stalled poll counts as 0.05 s, so a stall also expires if every poll stalls.
- **Cost:** none.
- **Test:** `testing/system/test_ros2_commands.py` and `integrations/tests/test_ros2_stall.py`.
