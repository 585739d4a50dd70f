# An import ignored an end under another column name

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** With dates under `Valid to`, `End` or `Expiration`, `robot import --yes` exited with 0 and enrolled robots without an end. It only warned of an ignored column.
- **Cause:** Ten names are recognized, and every other column was ignored.
- **Fix:** Without an end column, a date under a name with a word such as end, until or expiry makes its row invalid. Reading it as the end would be a guess: `Warranty end` would slow robots. Names in other languages still only give the warning.
- **Test:** `test_import_ignores_no_column_that_may_be_an_end` in `testing/system/test_grant_ends.py`.
