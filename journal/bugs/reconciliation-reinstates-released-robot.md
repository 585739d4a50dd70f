# A reconciliation reinstated a robot that another cell had retired

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** A robot left after the backup, and the other cell retired it and released its ID. With `--assume-no-later-revocations`, `cell reconcile` made it active with the retired key, and reported no move.
- **Cause:** A release erases the ID's move, and the reconciliation read only moves.
- **Fix:** A robot gets a further revocation if its ID has had a robot in another cell, has no move there, and another cell has had its key. A key that the lost cluster rotated before the move is known nowhere, as any lost decision.
- **Test:** `test_robot_that_another_cell_retired_and_released_stays_revoked` in `testing/system/test_cell_recovery.py`.
