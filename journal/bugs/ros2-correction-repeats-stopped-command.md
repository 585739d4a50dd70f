# The ROS 2 adapter moves a stopped robot when its limit falls

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** The adapter only limits the drive's commands (`docs/integrations.md`).
- **Symptom:** After 1.5 m/s on `cmd_vel_unclamped`, a stop on that topic and then one on `cmd_vel` arrived in a pause of 50 ms.
  When the limit fell within the command timeout, the adapter published 0.3 m/s on `cmd_vel`.
- **Cause:** `_take_commands` in `integrations/ros2/qlease_ros2/velocity.py` keeps one command per type. The stop on `cmd_vel_unclamped`
  never reaches the clamp of `cmd_vel`, which later corrects the command before it. [The ordering of commands](ros2-older-command-follows-stop.md) introduced this.
- **Fix:** When a command on `cmd_vel` replaces a waiting one, the adapter no longer corrects its own last command there.
- **Cost:** None.
- **Test:** `testing/system/test_ros2_commands.py`.
