# A restart of the ROS 2 adapter on a full disk lifts an input limit

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** `--state-file` keeps other speed limits across a restart (`docs/integrations.md`).
- **Symptom:** A limit of 0.5 m/s arrived while the disk was full. After SIGTERM and a start, the adapter published no limit.
- **Cause:** Since [it starts on a full disk](ros2-full-disk-prevents-start.md), `InputLimits` in `integrations/ros2/qlease_ros2/state.py`
  uses the stored limits although the failed write in `check_writable` shows that they may be outdated.
- **Fix:** After a failed write at its start, the adapter applies the conservative speed until each input has published.
- **Cost:** A source that publishes only changes keeps such a robot slow.
- **Test:** `testing/system/test_ros2_limits.py`.
