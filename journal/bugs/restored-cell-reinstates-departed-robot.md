# A restored cell reinstates a robot that has left it

- **Status:** fixed
- **Found by:** reading the code of moves, before the release.
- **Symptom:** A robot that had left after the backup could be reinstated before `cell reconcile`, or moved to a third cell and reinstated there. It was then active in two cells.
  The reconciliation also succeeded without a cell that the configuration lacked, and missed a robot that was between two other cells.
- **Cause:** Nothing recorded the reconciliation, and it looked only for a robot's owner.
- **Fix:** It ends with a decision, before which the cell refuses reinstatements and moves to other cells. It needs every registered cell, and counts a departure whose target has not activated the robot.
- **Tests:** `test_restored_cell_reinstates_no_robot_before_its_reconciliation` and `test_reconciliation_follows_a_move_between_two_other_cells` in `testing/system/test_cell_recovery.py`,
  and `r14_replicas_of_a_restored_cell_reject_a_reinstatement_before_the_reconciliation` in `crates/operator/client/tests/client/restore.rs`.
