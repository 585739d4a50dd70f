"""Applies the qlease speed limit to ROS 2 over DDS."""
