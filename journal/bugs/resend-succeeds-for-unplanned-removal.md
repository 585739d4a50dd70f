# A removal whose preview has no quorum is not saved, and the resend succeeds

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** After exit code 4 or 5, ["the revocation is kept on disk"](../../docs/runbook.md#a-robot-is-compromised), and exit code 0 of
  `decision resend` means success. A removal that [is not saved](../../docs/cli.md#changes-that-are-not-acknowledged) exits with 1.
- **Symptom:** Without a quorum, `robot revoke --site north` exited with 5 and printed only "read failed". Afterwards `decision resend`
  exited with 0, and the robot stayed active. The runbook gives that procedure directly below a revocation by site and label.
  `revoke ID --site north`, `remove-zones ID` and `retire ID` did the same.
- **Cause:** `change_robots` in `crates/qlease/src/commands/client/robot/change.rs` returns the preview's `NoQuorum` before anything is
  signed. Its exit code is that of a saved, unsent revocation. The [earlier fix](resend-succeeds-for-unsaved-revocation.md) covers only storage errors.
- **Runs:** 3 of 3, and 0 of 2 with `--control` (a revocation by ID alone).
- **Fix:** The command says that it must be repeated, and leaves a record in the pending directory. `decision resend` names it once and exits with 3.
  A repetition with a quorum deletes the record. Exit code 1 would be simpler, but a script that repeats the command on 5 would then stop revoking.
- **Cost:** One small file. After a repetition with other conditions, a resend exits with 3 once.
- **Test:** `testing/system/test_saved_decisions.py`.
