# A restore dropped retired robots' sites and labels

- **Status:** obsolete with the [exact restore](../exact-restore.md)
- **Found by** a model that wrote none of the code.
- **Symptom:** the VDA 5050 bridge no longer paused a retired vehicle.
- **Cause:** those values exist only in the audit log, and the restore wrote just a block and a retirement.
- **Fix:** the replay keeps each robot's last key, site and labels. One decision blocks, enrols and retires the robot, so it never has a
  grant.
- **Cost:** verifying an archive holds a second copy of each robot's labels.
- **Test:** `testing/system/test_restore.py` and `crates/operator/client/tests/client/restore.rs`.
