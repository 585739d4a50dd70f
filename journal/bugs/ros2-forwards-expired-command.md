# The ROS 2 adapter starts a standing robot with a command that is 5 s old

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** after 0.5 s without a command the adapter sends zero (CL21).
- **Symptom:** a planner published one command of 1.5 m/s while the adapter was paused. When it resumed 5 s later, the drive got 1.5
  m/s. By reading, zero follows only 0.5 s later.
- **Cause:** `forward_commands` in `integrations/ros2/qlease_ros2/velocity.py` starts a command's timeout when it takes the command.
  `NeighbourInput` instead dates a message from the previous poll.
- **Runs:** 2 of 2, and 0 of 1 with `--control`.
- **Fix:** after a stall, a message counts as being as old as the stall was long, and an expired command becomes zero. That lasts for
  0.2 s, because the DDS threads stall too and can deliver after the first poll. `NeighbourInput` had that gap as well.
- **Cost:** after a stall of 0.5 s, new commands become zero for 0.2 s too.
- **Test:** `testing/system/test_ros2_commands.py` and `integrations/tests/test_ros2_stall.py`.
