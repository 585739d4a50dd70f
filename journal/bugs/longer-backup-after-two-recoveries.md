# After two recoveries, a longer backup of the first cluster undoes the second one's decisions

- **Status:** obsolete with the [exact restore](../exact-restore.md)
- **Found by:** a model that wrote none of the code.
- **Promise:** a restore applies only the removals that no earlier restore has applied (`docs/backups.md`), and a delayed enrolment
  cannot undo an acknowledged removal (R5).
- **Symptom:** a recovered cluster reinstated `amr-1`, and retired and released the stolen `amr-2`. It was recovered into a third cluster.
  A longer backup of the first cluster, with a newer key for `amr-2`, was then restored with `--assume-no-later-revocations`.
  That revoked `amr-1` again, enrolled `amr-2` as active without naming it, and exited with 0.
- **Cause:** `RestoreHistory` in `crates/operator/client/src/inventory/restore/history.rs` reads only the current cluster's log. The second
  restore writes other request IDs and another cluster ID, and copies no release.
- **Runs:** 3 of 3 with the trigger, and 0 of 2 with `--control` (one recovery).
- **Fix:** a restore refuses a backup that shares a robot ID or key with the cluster, if the cluster was restored from another source.
  It accepts the backup if its own log restores that source, which makes it the newer one.
- **Cost:** after a second recovery, an operator repeats the removals of such a backup by hand.
- **Test:** `testing/system/test_restore.py` and `crates/operator/client/tests/client/restore.rs`.
