# An import ignored an end under another column name

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** With dates under `Valid to`, `End` or `Expiration`, `robot import --yes` exited with 0 and enrolled robots without an end. It only warned of an ignored column.
- **Cause:** Ten names are recognized, and every other column was ignored.
- **Fix:** Without an end column, a file with dates in an unknown column is refused, and the message has the options `--until-column` and `--ignore-column`. Digits alone identify a date, so the language does not matter. Only a list of English names, such as `purchase date`, passes without an option.
- **Rejected:** A list of words that suggest an end, which was the first fix, missed `Gültig bis`. Accepting past dates would enrol a robot whose rental has ended. Reading future dates as ends would let `Warranty end` slow robots.
- **Check:** Of 58 respellings of a file with the column `Mietende`, none enrolled a robot without the option, and none was misread with it.
- **Test:** `test_import_ignores_no_column_that_may_be_an_end` in `testing/system/test_grant_ends.py`.
