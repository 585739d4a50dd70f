# An interrupted restore of a second cluster cannot be repeated

- **Status:** obsolete with the [exact restore](../exact-restore.md)
- **Found by:** a model that wrote none of the code.
- **Symptom:** The backups of two clusters without a common robot were restored into one. The second restore failed after its removals, and its repetition was refused.
- **Cause:** The check for robots in common with an earlier source counted those that the same restore had added.
- **Fix:** The check is evaluated at the first log entry of the restore, and sources that pass it there are dropped. The first cluster's restore is still refused after the second's, because the second could be its successor.
- **Cost:** None in speed or format.
- **Test:** `testing/system/test_restore.py` and `crates/operator/client/tests/client/restore.rs`.
