# A restarted zone publisher kept its predecessor's zone in force

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** A node that was killed and restarted without a position kept the robot at full speed in its old zone without
  end.
- **Cause:** The adapter asked whether the topic had any writer.
- **Fix:** It asks for the writer of the held message. The first attempt rejected half of all zones, because Cyclone DDS
  returns a sample's handle unsigned and the matched handles signed.
- **Cost:** Nothing measurable: the same query. DDS still takes about 10 s to notice a killed node.
- **Test:** `testing/system/test_ros2_surroundings.py`, and
  `test_zone_lasts_exactly_as_long_as_its_own_publisher` in `integrations/tests/test_ros2_faults.py`.
