# A restarted ROS 2 adapter keeps a limit that its source has lifted

- **Status:** fixed
- **Found by:** a model that wrote none of the code, after [an earlier fix](ros2-shared-input-lifts-limit.md), which caused it.
- **Promise:** `speed_limit` is the lowest of all limits, and `--state-file` keeps them across a restart (CL18).
- **Symptom:** A topic's only source published 0.5 m/s, was killed, started again and lifted the limit once, without latching. The adapter
  restarted 4 s after the kill, and still published 0.5 m/s 20 s later.
- **Cause:** `receive_limits` in `integrations/ros2/qlease_ros2/outputs.py` stored the minimum, which includes the killed publisher until
  DDS notices its end. After a restart, only a new message replaced the stored limit.
- **Runs:** 2 of 2, 0 of 1 before that fix, and 0 of 1 with a restart 10 s after the kill.
- **Fix:** The file holds the topic's newest limit instead of the minimum, beside each publisher's. A superseded limit of an absent publisher
  expires without a new message. The limit was lifted 33 s after the restart. With only each publisher's limit added, it remained after 45 s.
- **Cost:** The superseded limit applies for 30 s after the restart, because DDS cannot tell an absent publisher from an undiscovered one.
- **Test:** `test_superseded_limit_of_a_deleted_publisher_expires_without_a_new_message` in `integrations/tests/test_ros2_faults.py`.
