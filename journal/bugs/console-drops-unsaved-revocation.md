# A console gives up an unsaved revocation without an alert

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** the console keeps sending a revocation after a 503 or 504. If it stops for a confirmation, it shows an alert.
- **Symptom:** a console with a full disk started during an outage, and revoked a robot that had been admitted to a zone earlier
  that day. `submit` gave 503 with `is_resending`. After the outage the operation ended in `needs_confirmation`, the robot stayed
  active, and `/overview` had no pending operation or error. No file exists for `decision resend`.
- **Cause:** a console that has read no log head has the baseline 0, so the earlier admission counts as possibly later.
  `submit_until_final` in `crates/operator/console/src/operation/submission.rs` then ends, and `describe_held_change` reports only
  changes that have a file.
- **Fix:** an earlier admission no longer [holds a revocation](earlier-admission-holds-saved-revocation.md). If later trust holds one
  that could not be saved, the console shows an alert that asks for the change again.
- **Cost:** that alert stays until the console restarts.
- **Runs:** 3 of 3 with a full disk, 0 of 1 with an empty one. Release 0.3.0 revoked the robot in 2 of 2.
- **Test:** `testing/system/test_console_submission.py`, and `testing/system/test_console_submission.py` for the alert
