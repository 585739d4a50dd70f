# A challenge waits for longer than its 3 s

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** On equipment that had just started, `challenge_robot` took 4.6 s to refuse an absent robot.
- **Cause:** The waits for the zone names and for the robot each had a timeout of 3 s.
- **Fix:** They share one deadline.
- **Test:** `test_wait_for_zone_names_counts_towards_the_challenge_timeout` in `testing/system/test_library.py`.
