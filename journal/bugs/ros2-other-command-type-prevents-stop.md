# Commands of the other type keep the ROS 2 adapter from sending zero

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** After the command timeout, the adapter sends zero (`docs/integrations.md`).
- **Symptom:** The drive read `Twist`, and a second node repeated a zero `TwistStamped` on `cmd_vel`. The `Twist` commands ended, and
  the drive had received no zero 10 s later, with a timeout of 3 s.
- **Cause:** `CommandPublisher` in `integrations/ros2/qlease_ros2/velocity.py` has one clamp and one `last_command` for both types,
  and sends corrections only in the last command's type.
- **Runs:** 3 of 3, and 0 of 1 with `--control` (no second node).
- **Fix:** Each type has its own last command and timeout.
- **Cost:** None.
- **Test:** `testing/system/test_ros2_commands.py`.
