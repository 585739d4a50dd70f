# The ROS 2 adapter used a whole core without a command publisher

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** Its loop never slept until some node published drive commands.
- **Cause:** A DDS wait set without a condition returns at once.
- **Fix:** The loop sleeps for its interval until it has a command subscription.
- **Cost:** A new publisher is noticed up to 50 ms later.
- **Test:** `testing/system/test_ros2_commands.py`.
