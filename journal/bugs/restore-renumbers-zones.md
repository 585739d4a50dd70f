# A restore changed zone numbers

- **Found by** a model that wrote none of the code.
- **Symptom:** in a new cluster that listed the zones in another order, an application's stored number meant another zone.
- **Cause:** the restore translated zones by name.
- **Fix:** it refuses a site whose zones differ from the backup's at any index, and prints the order. The translation is deleted.
- **Cost:** no decision reorders zones, so the operator must create the cluster again. `recover.yml` is unaffected.
- **Tests:** `testing/regressions/recovery/restore-renumbers-zones.py`, and the property test
  `a_restore_of_any_history_reproduces_the_whole_state_or_is_refused`.
