# An unsaved revocation had the exit code of a saved one

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Symptom:** with a full disk during an outage, `revoke` exited with 5 and `decision resend` with 0. Nothing was revoked.
- **Cause:** the storage error was only a warning.
- **Fix:** a removal that is neither acknowledged nor saved exits with 1.
- **Cost:** a script sees 1 where it saw 4 or 5.
- **Test:** `testing/system/test_saved_decisions.py`.
