# An undecodable message ended the ROS 2 adapter

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** A neighbour message in Latin-1 ended the process, and Nav2's last limit was none. A `frame_id` in a command or
  a speed limit did the same.
- **Cause:** Nothing handled the reader's decoding error.
- **Fix:** Each caller of `take_messages` handles `UndecodableMessage`. A neighbour or limit input gives the conservative
  speed until its next valid message, and a command is replaced by zero. A limit that is negative, not finite or over 100%
  was ignored, and now counts as malformed too.
- **Cost:** A source of out-of-range limits now slows the robot.
- **Test:** `testing/system/test_ros2_surroundings.py`, and the tests of malformed limits and commands
  in `integrations/tests/test_ros2_faults.py`.
