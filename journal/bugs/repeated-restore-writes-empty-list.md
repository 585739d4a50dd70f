# A repeated restore listed no unconfirmed robot

- **Status:** obsolete with the [exact restore](../exact-restore.md)
- **Found by** a model that wrote none of the code.
- **Symptom:** the second run wrote an empty file while every robot still awaited confirmation.
- **Cause:** the list held only the robots that the run itself enrolled.
- **Fix:** it also holds each robot that is active in the backup and whose only revocation is a restore's.
- **Cost:** a repeated restore reads those revocations.
- **Test:** `testing/system/test_restore.py` and `crates/operator/client/tests/client/restore.rs`.
