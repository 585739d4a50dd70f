# A longer backup retires the successor of a retired robot

- **Status:** obsolete with the [exact restore](../exact-restore.md)
- **Found by:** a model that wrote none of the code.
- **Promise:** the restore of a longer backup names a robot with another status or key, and leaves it unchanged (`docs/backups.md`).
- **Symptom:** `amr-1` was retired after the first backup. After the recovery, the operator repeated the retirement, released the ID and
  enrolled a new robot with it. The restore of the longer backup retired the new robot, exited with 0 and did not name it. The new
  robot's key can never be used again.
- **Cause:** `restore_removals` in `crates/operator/client/src/inventory/restore.rs` sends `Retire` for each retired ID of the backup,
  whichever key the ID has in the new cluster. The comparison that names robots runs afterwards, and finds both retired.
- **Runs:** 3 of 3 with the trigger, and 0 of 2 with `--control` (both backups have the retirement).
- **Test:** `testing/system/test_restore.py` and `crates/operator/client/tests/client/restore.rs`.
- **Fix:** a restore retires an enrolled robot only if the backup retired its key. It skips the removals of an ID that the new cluster has
  released, and only revokes a robot whose key the new cluster has replaced. Both cases name the robot and exit with 3.
- **Cost:** see `restore-by-other-key-repeats-removals.md`.
