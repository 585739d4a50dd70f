# `status` and `doctor` did not mention an unreconciled cell

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** Both reported a restored cell as healthy, although none of its robots could be reinstated before `cell reconcile`.
- **Cause:** Neither read the cluster's restores.
- **Fix:** Both warn and name the command. The JSON of `status` has the warning among its alerts.
- **Test:** `test_restored_cell_reinstates_no_robot_before_its_reconciliation` in `testing/system/test_cell_recovery.py`.
