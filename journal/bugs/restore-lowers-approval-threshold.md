# A restore accepted a lower approval threshold

- **Found by** a model that wrote none of the code.
- **Symptom:** after the runbook's restore, one administrator could change operators where two had been needed.
- **Cause:** the command only warned.
- **Fix:** it refuses, and names `operator set-threshold`.
- **Cost:** the administrators must be added before the restore.
- **Tests:** `testing/regressions/recovery/restore-lowers-approval-threshold.py`, and the property test
  `a_restore_of_any_history_reproduces_the_whole_state_or_is_refused`.
