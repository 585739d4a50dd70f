# The command that `backup diff` prints revokes no robot, or another one

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** It exited with 2 for an ID that starts with `-`, and with 3 if a robot without a digit was enrolled after the first backup.
  The removed robots stayed active. For a later `AMR-2` it selected `amr-2`.
- **Cause:** One command mixed enrolled and unknown IDs, which the reader of ID lists takes for ambiguous text or for other spellings.
- **Fix:** Enrolled and unknown IDs get separate commands, with `--` where needed. Retired robots and other spellings are omitted; they have
  no trust.
- **Test:** `testing/system/test_restore_follow_up.py`
