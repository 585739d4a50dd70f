# An undecodable zone name left the previous zone in force

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** After a zone name in Latin-1, the robot kept the full speed of the zone that it had left.
- **Cause:** The DDS reader consumed the sample and raised an error, which limited one cycle only.
- **Fix:** `take_messages` returns an `UndecodableMessage` in the sample's position, which stays the input's state until the
  next message.
- **Cost:** Nothing measurable: one type check for each cycle.
- **Test:** `testing/system/test_ros2_surroundings.py`.
