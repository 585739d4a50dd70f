# An import refuses a decomposed label that fits the limit as it would be stored

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** A row's labels can have [256 bytes](../../docs/cli.md#csv). An import stores them in composed form.
- **Symptom:** A file in Unicode form NFD had a Korean label that takes 95 bytes when composed. `robot import` exited with 1 and imported no row.
- **Cause:** Since [imports are parsed before normalization](import-normalizes-label-syntax.md), `parse_labels` checks the size before `compose_labels` runs,
  in `crates/operator/client/src/inventory/csv_reader.rs`.
- **Runs:** 3 of 3, 0 of 1 with `--control` (form NFC), and 0 of 2 before that fix.
- **Fix:** A cell that is invalid as written is parsed in composed form.
- **Cost:** None.
- **Test:** `testing/system/test_command_results.py`.
