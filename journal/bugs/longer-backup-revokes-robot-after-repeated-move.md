# A longer backup revokes a robot from which it took no site or zone

- **Status:** obsolete with the [exact restore](../exact-restore.md)
- **Found by:** a model that wrote none of the code.
- **Promise:** a restore revokes a robot for a site or zone that the backup has newly taken from it, and only names other differences
  (`docs/backups.md`).
- **Symptom:** after the first backup, `robot move` gave `amr-1` a second zone of its site. The new cluster repeated that, and admitted it to a
  third. The restore of the longer backup revoked `amr-1`, with a warning.
- **Cause:** `find_enrolment_conflict` in `crates/operator/client/src/inventory/restore/removal_plan.rs` treats a move as a removal from every
  other site and zone, including those that the robot never had.
- **Runs:** 3 of 3 with the trigger, and 0 of 2 with `--control` (`robot admit` adds the second zone).
- **Fix:** the restore follows each robot's zones through the backup's log, so a move removes only the site and zones that the robot left.
- **Cost:** one zone set for each robot in memory while an archive is read.
- **Test:** `testing/system/test_restore.py` and `crates/operator/client/tests/client/restore.rs`.
