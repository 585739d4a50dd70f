# `decision resend` ignored revocations from before a recovery

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Symptom:** after a recovery it printed "No decision is pending" and exited with 0, while the robot was active.
- **Cause:** decisions with another cluster ID were skipped, and a recovery changes that ID.
- **Fix:** they are listed, the console shows an alert, and `resend` exits with 3 until they are discarded. They are not signed
  again: one key can serve two live clusters, and a script's `--yes` would then revoke robots in the wrong one.
- **Cost:** with one key for two clusters, `resend` without a digest fails in one while the other has a saved change.
- **Test:** `testing/system/test_recovery.py`, and the model in
  `crates/operator/client/tests/client/processes.rs`.
