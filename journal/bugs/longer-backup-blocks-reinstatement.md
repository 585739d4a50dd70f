# The list of a longer backup's restore cannot be reinstated

- **Status:** obsolete with the [exact restore](../exact-restore.md)
- **Found by** a model that wrote none of the code.
- **Promise:** `robot reinstate --ids-from` reinstates the robots that a restore lists (`docs/runbook.md`), also after a longer
  backup was applied (`docs/backups.md`).
- **Symptom:** a backup with `amr-1` was restored, and then a longer one that adds `amr-2`. The second list named both. The
  reinstatement exited with 3, "the selection mixes several revocations", and both stayed revoked. It suggests
  `--all-revocations`, which would also lift the revocations that step 3 of the runbook has repeated.
- **Cause:** `restore_unconfirmed_robots` in `crates/operator/client/src/inventory/restore.rs` takes the time and the reason from
  the backup's end, so two backups make two changes. `crates/operator/client/src/plan/reinstatement.rs` lifts only one.
- **Fix:** a reinstatement treats all revocations that await confirmation as one change. Reusing the first restore's time and
  reason would have failed if another administrator applied the longer backup.
- **Cost:** nothing measurable: one comparison for each revocation.
- **Runs:** 2 of 2 with the trigger, and 0 of 1 with `--control` (only the longer backup is restored).
- **Test:** `testing/system/test_restore.py` and `crates/operator/client/tests/client/restore.rs`.
