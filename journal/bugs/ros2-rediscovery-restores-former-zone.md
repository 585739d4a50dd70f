# The ROS 2 adapter returns to a former zone when it rediscovers a publisher

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** The conservative speed applies in a zone without admission (`docs/robots.md`).
- **Symptom:** Two nodes had each latched a zone. After a pause of the earlier one for 13 s, the robot had full speed in a zone without
  admission, in 3 of 4 runs.
- **Cause:** DDS delivers a latched message again after its publisher's lease has expired, and `read_zone` took it for the newest.
- **Fix:** The adapter ignores a message that has the GUID and source timestamp of one that it has replaced.
- **Cost:** None.
- **Test:** `test_redelivered_zone_does_not_replace_a_newer_one` in `integrations/tests/test_ros2_faults.py`. The original
  reproduction depends on timing, and passed once with the fix.
