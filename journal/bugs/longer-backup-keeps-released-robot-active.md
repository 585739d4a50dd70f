# A longer backup does not remove a robot that was retired and released

- **Status:** obsolete with the [exact restore](../exact-restore.md)
- **Found by** a model that wrote none of the code.
- **Promise:** `backup restore` applies a longer backup to a recovered cluster (`docs/backups.md`), and keys that the backup had
  removed stay unusable (`docs/runbook.md`).
- **Symptom:** after a first backup, `amr-1` was retired as stolen, and its ID was released for a replacement. A new cluster was
  restored from the first backup, and its robots were reinstated. The restore of the longer backup then exited with 0 and no
  warning about `amr-1`, which stayed active with the retired key and got a lease.
- **Cause:** a release clears the robot's removals (`crates/operator/client/src/archive/removals.rs`). `RestorePlan::add_robot` in
  `crates/operator/client/src/inventory/restore.rs` returns for a record without an enrolment, before it compares the new
  cluster's key with the retired keys.
- **Fix:** the restore revokes every robot of the new cluster whose key the backup retired; see
  `restore-trusts-retired-key-under-other-id.md`. A longer backup's reinstatements, admissions, labels, re-enrolled IDs, operators
  and gateway keys were also skipped without a word. The restore now names each. It does not apply them, because they add trust
  and the cluster's state may be the newer one.
- **Cost:** a restore reads all robots of the new cluster, instead of the backup's IDs.
- **Runs:** 2 of 2 with the trigger, and 0 of 1 with `--control` (the ID is not released).
- **Test:** `testing/system/test_restore.py` and `crates/operator/client/tests/client/restore.rs`.
