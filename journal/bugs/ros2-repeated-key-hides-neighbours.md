# A repeated JSON key hides neighbours from the ROS 2 adapter

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** the conservative speed applies beside an unidentified neighbour, and while an input is malformed (CL20).
- **Symptom:** `{"neighbours":[null],"neighbours":[]}` lifted the limit.
- **Cause:** `json.loads` in `parse_neighbours` (`integrations/ros2/qlease_ros2/surroundings.py`) keeps the last value of a repeated
  key.
- **Runs:** 2 of 2, and 0 of 1 with `--control`.
- **Fix:** a repeated key makes the message invalid, so the conservative speed applies.
- **Cost:** none.
- **Test:** `testing/system/test_ros2_surroundings.py`.
