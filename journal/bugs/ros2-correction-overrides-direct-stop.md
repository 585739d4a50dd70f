# The ROS 2 adapter overrides a stop on `cmd_vel` when its limit falls

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** The adapter only limits the drive's commands (`docs/integrations.md`).
- **Symptom:** After 1.5 m/s on `cmd_vel_unclamped`, another publisher sent a stop on `cmd_vel`. When the limit fell within the command timeout,
  the adapter published 0.3 m/s on `cmd_vel`. This affects only a drive that reads `cmd_vel` beside such a publisher, against the documented remapping.
- **Cause:** `_take_commands` in `integrations/ros2/qlease_ros2/velocity.py` calls `forget_command` only if both topics have a command in the same
  poll, so [the earlier fix](ros2-correction-repeats-stopped-command.md) is incomplete.
- **Runs:** 3 of 3, and 0 of 1 with `--control` (the stop on `cmd_vel_unclamped`).
- **Fix:** After another node's command on `cmd_vel`, the adapter corrects its own last command there only to zero.
  Sending nothing would be unsafe if the drive received the adapter's command last.
- **Cost:** That zero interrupts the other node's commands once.
- **Test:** `testing/system/test_ros2_commands.py`.
