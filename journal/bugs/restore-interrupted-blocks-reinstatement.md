# After an interrupted restore, no robot could be reinstated

- **Found by** a model that wrote none of the code.
- **Symptom:** `robot reinstate --ids-from` refused the list as covered by unrelated revocations.
- **Cause:** each run signed its revocations with the current time, which is part of a change's identity.
- **Fix:** they carry the time of the backup's last decision.
- **Cost:** the audit log shows that time for them.
- **Tests:** `testing/regressions/recovery/restore-interrupted-blocks-reinstatement.py`, and
  `a_repeated_restore_lists_each_unconfirmed_robot_and_adds_to_the_same_change`.
