# A reconciled arrival loses its end time

- **Status:** fixed
- **Found by:** reading the code of moves, before the release.
- **Symptom:** A robot that had arrived after a cell's backup returned without its end time and proxied mark. A reinstatement then gave it unlimited trust, as a robot with an agent.
  One that had left and returned kept the backup's key and terms, and lost the other cell's revocation.
- **Cause:** The source deleted both at the departure, and the reconciliation skipped a robot that the backup had.
- **Fix:** The source keeps them in the robot's facts, and the reconciliation repeats them. It also repeats the return of a robot that has changed.
- **Tests:** `test_lost_arrival_keeps_its_end_time_and_proxied_mark` and `test_robot_that_returned_changed_is_not_restored_from_the_backup` in `testing/system/test_cell_recovery.py`.
