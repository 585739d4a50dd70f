# A restart of the ROS 2 adapter on a full disk lifts an input limit

- **Status:** open
- **Found by:** a model that wrote none of the code.
- **Promise:** `--state-file` keeps other speed limits across a restart (`docs/integrations.md`).
- **Symptom:** A limit of 0.5 m/s arrived while the disk was full. After SIGTERM and a start, the adapter published no limit.
- **Cause:** Since [it starts on a full disk](ros2-full-disk-prevents-start.md), `InputLimits` in `integrations/ros2/qlease_ros2/state.py`
  uses the stored limits although the failed write in `check_writable` shows that they may be outdated.
- **Test:** `testing/regressions/clients/ros2-full-disk-restart-lifts-limit.py`.
