# A revoked robot that shows a running robot's ID is trusted

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** The observer has full speed beside the impostor, unless one check lists both robots.
- **Cause:** Every input of the agent equals that of a contact with the true robot.
- **Fix:** `check_detections` takes no IDs, and [matches detections to authenticated positions](../detections.md). `check_surroundings`
  has no input that could tell the robots apart, so the manual leaves identification to its caller.
- **Test:** `test_revoked_robot_is_not_taken_for_a_running_one` in `testing/system/test_detections.py`, and `scenarios/motion/impostors.toml`.
