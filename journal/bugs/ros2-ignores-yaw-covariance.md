# The ROS 2 adapter ignored the covariances of yaw and velocity

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** A peer 3 m away stayed trusted while `amcl_pose` declared a yaw sigma of 0.2 rad, which is 0.6 m there.
- **Cause:** The adapter read only the covariance of positions.
- **Fix:** It passes the yaw's and the twist's deviations too, and adds the yaw's effect to the velocity's. Invalid values are invalid input.
- **Test:** `test_uncertain_input_slows_the_robot` in `testing/system/test_ros2_detections.py`.
