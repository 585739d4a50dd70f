# An import ignored ends such as `Mar-27`, or beside a 0

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** Robots were enrolled without an end if `Contract end` had `Mar-27`, `31032027`, `90d`, `####` or the output of `date`, or serial dates and a 0 for no end. `--until-column` also dropped the dates of a column `until`, with only a warning.
- **Cause:** Only [the digits of a cell](import-ignores-end-column.md) identified a date, and one other number cleared a column of serial dates.
- **Fix:** Under an English name of an end, every number counts. In any language, 0 and -1 are no value, and a year can follow the time. A displaced `until` needs `--ignore-column`. Under a name in another language, `Mar-27` cannot be told from `AMR-27`, and still gives only a warning.
- **Test:** The tests of `crates/operator/client/src/inventory/possible_ends.rs`, and `test_import_ignores_no_column_that_may_be_an_end` in `testing/system/test_grant_ends.py`.
