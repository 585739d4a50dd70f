# The ROS 2 adapter uses a whole core until a node publishes drive commands

- **Found by** a model that wrote none of the code.
- **Promise:** peer checks do not swamp a small robot CPU. The adapter is meant to check every 50 ms and at each command.
- **Symptom:** while neither `cmd_vel` nor `cmd_vel_unclamped` has had a publisher, the adapter's loop never sleeps. It was runnable 100% of the
  time, against 1% with an idle publisher. That applies while navigation starts, and for good on a robot that uses only `speed_limit` or
  `qlease/verdicts` and has its commands on other topics.
- **Cause:** `wait_for_command` in `integrations/ros2/qlease_ros2/velocity.py` is the loop's only pause. Its wait set is empty until
  `_create_endpoints` has run, and Cyclone DDS returns from an empty wait set at once.
- **Proposed fix:** sleep for `timeout_s` while there is no subscription, or attach a guard condition at the start.
- **Runs:** 2 of 2 with the trigger, 0 of 1 with `--control`.
- **Script:** `testing/regressions/clients/ros2-spins-without-command-publisher.py`.
- Status: open
