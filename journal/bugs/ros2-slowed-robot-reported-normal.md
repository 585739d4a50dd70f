# A robot that a faulty ROS 2 input slowed was reported at full speed

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** The gateway counted it as `normal`.
- **Cause:** The adapter applied the limit without calling the agent, which learns causes only from checks.
- **Fix:** For a missing or invalid input the adapter makes a failing check, which the agent reports as `invalid_check`.
- **Cost:** Two small requests a second to the agent while an input is faulty.
- **Test:** `testing/system/test_ros2_surroundings.py`.
