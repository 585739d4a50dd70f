# A restarted ROS 2 adapter keeps a limit that its source has lifted

- **Status:** open
- **Found by:** a model that wrote none of the code, after [an earlier fix](ros2-shared-input-lifts-limit.md), which caused it.
- **Promise:** `speed_limit` is the lowest of all limits, and `--state-file` keeps them across a restart (CL18).
- **Symptom:** A topic's only source published 0.5 m/s, was killed, started again and lifted the limit once, without latching. The adapter
  restarted 4 s after the kill, and still published 0.5 m/s 20 s later.
- **Cause:** `receive_limits` in `integrations/ros2/qlease_ros2/outputs.py` stores the minimum, which includes the killed publisher until
  DDS notices its end. After a restart, only a new message replaces the stored limit.
- **Runs:** 2 of 2, 0 of 1 before that fix, and 0 of 1 with a restart 10 s after the kill.
- **Test:** None yet, because a stall of the host can outlast the 10 s.
