# An orderly restart of the ROS 2 adapter forgets a published input limit

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** `--state-file` keeps the limits of `--limit-input` across a restart.
- **Symptom:** with each `fsync` taking 2 s, the adapter published an input limit of 0.5 m/s, and got SIGTERM 0.5 s later. After the restart
  it published no limit. Nav2's speed filter publishes only changes, so the robot keeps full speed until it leaves the limited area. SIGINT
  has the same result, with exit code 0. Version 0.3.0 stored a limit before it published it.
- **Cause:** `integrations/ros2/qlease_ros2/state.py` writes in a daemon thread since the fix of
  [ros2-slow-disk-delays-limit](ros2-slow-disk-delays-limit.md). `main.py` neither waits for that thread nor handles SIGTERM.
  `test_input_limit_survives_a_restart_of_the_adapter` now waits for the file, so it cannot notice.
- **Fix:** SIGTERM ends the loop as SIGINT does, and the adapter waits up to 10 s for the last write.
- **Cost:** the exit can take as long as the disk. A kill during the write still forgets that limit.
- **Runs:** 3 of 3 with the delay (one with SIGINT), 0 of 1 with `--control`, and 0 of 2 with the adapter of 0.3.0.
- **Script:** `testing/system/test_ros2_limits.py`.
