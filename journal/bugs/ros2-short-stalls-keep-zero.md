# After one long stall, short stalls keep the ROS 2 adapter at zero

- **Status:** open
- **Found by:** a model that wrote none of the code.
- **Promise:** the adapter forwards each command, and sends zero only after 0.5 s without one (CL21).
- **Symptom:** the adapter was paused once for 0.7 s, and then for 0.25 s in every 0.35 s, as on an overloaded host. For all 10 s of
  that, it replaced each new command by zero. This is a regression of [an earlier fix](ros2-forwards-expired-command.md).
- **Cause:** each short stall extends the drain period of `StallTracker` in `integrations/ros2/qlease_ros2/stall.py`, which keeps the
  duration of the longest stall.
- **Runs:** 3 of 3, 0 of 2 with `--control` (no long pause), and 0 of 1 before that fix.
- **Test:** `testing/regressions/clients/ros2-short-stalls-keep-zero.py`, expected to fail.
