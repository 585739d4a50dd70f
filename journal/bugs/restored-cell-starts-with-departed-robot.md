# A robot is active in a restored cell and in the cell that it has moved to

- **Status:** fixed
- **Found by:** reading the code of moves, before the release.
- **Symptom:** A robot that had left after the backup was active at once with `--assume-no-later-revocations`. If the backup preceded the first `cell register`, the site's own
  configuration could reinstate it. A delayed `Activate`, or a new key and two moves, had the same result after the reconciliation.
- **Cause:** The check covered only reinstatements, and took the backup's registered cells for proof that the cluster is a cell.
- **Fix:** [The restore records that, and a restored cell starts without an active robot.](../cell-moves.md#recovery)
- **Tests:** `test_robot_that_left_is_never_active_in_the_restored_cell` and the two after it in `testing/system/test_cell_recovery.py`,
  and `r14_a_restored_cell_has_no_active_robot_before_the_reconciliation` in `crates/operator/client/tests/client/restore.rs`.
