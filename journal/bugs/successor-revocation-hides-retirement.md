# A successor's revocation hides a skipped retirement

- **Status:** obsolete with the [exact restore](../exact-restore.md)
- **Found by:** a model that wrote none of the code.
- **Symptom:** A longer backup retired a robot that had a new key in the recovered cluster, gave its ID to a successor and revoked that. The restore only revoked the robot, but exited with 0 instead of 3.
- **Cause:** The revocation's resolved conflict took precedence over the unresolved one.
- **Fix:** An unresolved conflict takes precedence.
- **Cost:** None in speed or format.
- **Test:** `testing/system/test_restore.py` and `crates/operator/client/tests/client/restore.rs`.
