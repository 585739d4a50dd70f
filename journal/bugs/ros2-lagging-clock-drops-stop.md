# The ROS 2 adapter drops a stop from a host whose clock lags

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** The adapter only limits the drive's commands (`docs/integrations.md`).
- **Symptom:** During a pause of 0.1 s, 0.25 m/s was published on one input topic, and then a stop on the other with a source time 0.2 s in the past.
  The drive got only 0.25 m/s, and so would move until the next command or the timeout.
- **Cause:** [An earlier fix](ros2-older-command-follows-stop.md) made `_take_commands` in `integrations/ros2/qlease_ros2/velocity.py`
  keep the waiting command with the newest DDS source time, which comes from its publisher's clock.
- **Fix:** Of the two topics' waiting commands, it keeps the one with the lower linear speed, and at equal speeds the lower angular speed.
- **Cost:** A faster command is dropped if an older, slower one on the other topic waits with it. Its publisher's next command is forwarded.
- **Test:** `testing/system/test_ros2_commands.py`, which sets the source time instead of a clock.
