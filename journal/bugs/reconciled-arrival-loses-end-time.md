# A reconciled arrival loses its end time

- **Status:** fixed
- **Found by:** reading the code of moves, before the release.
- **Symptom:** A robot that had arrived after a cell's backup returned without its end time and proxied mark. A reinstatement then gave it unlimited trust, as a robot with an agent.
- **Cause:** The source deleted both at the departure.
- **Fix:** The source keeps them in the robot's facts, and the reconciliation repeats them.
- **Tests:** `test_lost_arrival_keeps_its_end_time_and_proxied_mark` in `testing/system/test_cell_recovery.py`.
