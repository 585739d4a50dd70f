# An undecodable zone slows a robot until the adapter restarts

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** After a latched zone that was not UTF-8, a successor that did not latch never ended the conservative speed.
- **Cause:** The error belonged to the DDS reader, and only a message for the same reader cleared it.
- **Fix:** A valid message also clears the errors whose possible publishers have all gone.
- **Test:** `testing/system/test_ros2_surroundings.py`
