# An import enrolled retired rows as active

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** A row with `retired` in a column `Robot Status` became an active robot, with exit code 0.
- **Cause:** The column was ignored, and a row without a status is active.
- **Fix:** A row without a status is invalid if an ignored column holds `revoked` or `retired`. Accepting more column names
  was rejected: such a column may hold `charging`, and no list of names is complete.
- **Cost:** Such a file is refused until the column is renamed.
- **Test:** `testing/system/test_selection.py`;
  `crates/operator/client/tests/client/import.rs`.
