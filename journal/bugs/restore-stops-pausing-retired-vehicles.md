# A restore dropped retired robots' sites and labels

- **Found by** a model that wrote none of the code.
- **Symptom:** the VDA 5050 bridge no longer paused a retired vehicle.
- **Cause:** those values exist only in the audit log, and the restore wrote just a block and a retirement.
- **Fix:** the replay keeps each robot's last key, site and labels. One decision blocks, enrols and retires the robot, so it never has a
  grant.
- **Cost:** verifying an archive holds a second copy of each robot's labels.
- **Tests:** `testing/regressions/recovery/restore-stops-pausing-retired-vehicles.py`, and the property test
  `a_restore_of_any_history_reproduces_the_whole_state_or_is_refused`.
