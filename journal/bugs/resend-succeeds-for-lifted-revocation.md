# A lifted revocation was reported as in force

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Symptom:** a removed operator's `decision resend` exited with 0 for a revocation that had been lifted. `decision status` did
  so for any operator, and both did for a robot with more than eight revocations.
- **Cause:** a refused read counted as "nothing was undone". `status` ignored the undone entries. Any revocation counted as in
  force if the robot had unrecorded ones.
- **Fix:** a failed read gives the state `unverifiable` and exit code 3. `status` exits with 3 for an undone removal, and with 4
  if it cannot read the decision. For unrecorded revocations the client searches the robot's history for a lift.
- **Cost:** that search reads the log entries since the revocation.
- **Test:** `testing/system/test_saved_decisions.py`, `a_lifted_revocation_is_not_taken_for_…` in
  `crates/operator/client/tests/client/saved.rs`, and `check_unsent_revocation` in the command-line tests.
