# A benchmark could hide a violation

- **Status:** fixed
- **Found by:** a model that wrote none of the code, by reading.
- **Symptom:** A second call of `benchmarks/run tables` deleted a saved report with a violation and ran its case again. The page could then
  say that no run had one.
- **Cause:** Such a report was treated like one whose load generator had fallen behind.
- **Fix:** It is an error, and the report stays.
- **Cost:** None.
- **Test:** `benchmarks/fleet/test_tables.py`, which fails without the fix.
