# The ROS 2 adapter forwards an older command after a newer stop

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** The adapter only limits the drive's commands (`docs/integrations.md`).
- **Symptom:** During a pause of 0.1 s, a command was published on one input topic and then a stop on the other. The drive got the stop
  first, and so would move until the command's timeout.
- **Cause:** `forward_commands` in `integrations/ros2/qlease_ros2/velocity.py` forwarded waiting commands in the order of its subscriptions.
- **Fix:** It drains all readers, and forwards the command of each type with the newest DDS source time.
- **Cost:** Commands from different hosts that wait together were ordered by those hosts' clocks, which
  [could drop a stop](ros2-lagging-clock-drops-stop.md). The adapter now forwards the slower command.
- **Test:** `testing/system/test_ros2_commands.py`.
