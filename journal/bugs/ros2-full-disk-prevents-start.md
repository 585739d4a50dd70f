# A full disk keeps the ROS 2 adapter from starting, so the robot cannot move

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** The state file keeps limits across a restart (CL18), and is written in the background (`docs/integrations.md`). No page says
  that a start needs free space. The agent runs without any.
- **Symptom:** With a valid `--state-file` on a full file system, `qlease-ros2` exited with 1 and `No space left on device`. No command then
  reaches a drive that reads `cmd_vel_limited`.
- **Cause:** `InputLimits.__init__` in `integrations/ros2/qlease_ros2/state.py` rewrites the unchanged file to test its path, and any error is
  fatal. A running adapter logs the same error and retries.
- **Runs:** 4 of 4, and 0 of 2 with `--control` (free space).
- **Fix:** The adapter logs the error and starts if the disk is full, or if it has read a valid file from a read-only or failing one.
  A missing directory or permission still ends it.
- **Cost:** None.
- **Test:** `testing/system/test_ros2_limits.py`.
