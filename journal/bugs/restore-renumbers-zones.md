# A restore changed zone numbers

- **Status:** obsolete with the [exact restore](../exact-restore.md)
- **Found by** a model that wrote none of the code.
- **Symptom:** in a new cluster that listed the zones in another order, an application's stored number meant another zone.
- **Cause:** the restore translated zones by name.
- **Fix:** it refuses a site whose zones differ from the backup's at any index, and prints the order. The translation is deleted.
- **Cost:** no decision reorders zones, so the operator must create the cluster again. `recover.yml` is unaffected.
- **Test:** `testing/system/test_restore.py` and `crates/operator/client/tests/client/restore.rs`.
