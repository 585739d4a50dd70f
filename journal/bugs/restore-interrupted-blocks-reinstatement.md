# After an interrupted restore, no robot could be reinstated

- **Status:** obsolete with the [exact restore](../exact-restore.md)
- **Found by** a model that wrote none of the code.
- **Symptom:** `robot reinstate --ids-from` refused the list as covered by unrelated revocations.
- **Cause:** each run signed its revocations with the current time, which is part of a change's identity.
- **Fix:** they carry the time of the backup's last decision.
- **Cost:** the audit log shows that time for them.
- **Test:** `testing/system/test_restore.py` and `crates/operator/client/tests/client/restore.rs`.
