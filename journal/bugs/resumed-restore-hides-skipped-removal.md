# The repetition of a failed restore does not report a skipped removal

- **Status:** obsolete with the [exact restore](../exact-restore.md)
- **Found by:** a model that wrote none of the code.
- **Promise:** a restore exits with 3 if it skips the removal of a released ID (`docs/backups.md`), and an interrupted one can be run again.
- **Symptom:** a longer backup revoked an ID that the new cluster had released and enrolled again. The first run warned of that, and then
  failed with 1 on a read-only output directory. The second exited with 0, counted the active robot as "revoked or retired as before",
  and only said that it differs from the backup.
- **Cause:** `restore_removals` in `crates/operator/client/src/inventory/restore.rs` submits its closing decision before the enrolments.
  From then on, the skipped removals count as restored too.
- **Runs:** 3 of 3 with the trigger, and 0 of 2 with `--control` (no failed run).
- **Fix:** after an ID's first retirement or release, a removal counts as restored only if the log has its decision. A retirement that
  became a revocation had the same fault, and is now reported until an operator changes the robot.
- **Cost:** every repetition that skips a removal exits with 3, also after a review.
- **Test:** `testing/system/test_restore.py` and `crates/operator/client/tests/client/restore.rs`.
