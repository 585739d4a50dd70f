# A restore accepted a lower approval threshold

- **Status:** obsolete with the [exact restore](../exact-restore.md)
- **Found by** a model that wrote none of the code.
- **Symptom:** after the runbook's restore, one administrator could change operators where two had been needed.
- **Cause:** the command only warned.
- **Fix:** it refuses, and names `operator set-threshold`.
- **Cost:** the administrators must be added before the restore.
- **Test:** `testing/system/test_restore.py` and `crates/operator/client/tests/client/restore.rs`.
