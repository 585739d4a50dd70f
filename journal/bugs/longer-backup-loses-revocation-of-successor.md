# A longer backup loses the revocation of a retired robot's successor

- **Status:** obsolete with the [exact restore](../exact-restore.md)
- **Found by:** a model that wrote none of the code.
- **Promise:** a restore applies each removal that no earlier restore has applied (`docs/backups.md`).
- **Symptom:** `amr-1` was retired in the first backup. In a longer one, the ID had a successor that was revoked as stolen. That restore
  only said that `amr-1` differs. The operator released the ID, imported the successor, and repeated the restore. Every command exited
  with 0, and the stolen successor stayed active.
- **Cause:** `RemovalPlanner::add_robot` in `crates/operator/client/src/inventory/restore/removal_plan.rs` blocks the retired ID, reports no
  conflict, and counts the revocation as restored. The successor's key is not reserved, and the release removes the block.
- **Runs:** 3 of 3 with the trigger, and 0 of 2 with `--control` (the longer backup is applied only after the import).
- **Fix:** if the cluster has retired the ID and never had the revoked key, the restore skips the revocation, names the robot and exits
  with 3. A repetition revokes the robot once it is enrolled.
- **Cost:** none. The key is not reserved, because retiring it could not be undone.
- **Test:** `testing/system/test_restore.py` and `crates/operator/client/tests/client/restore.rs`.
