# An import ignored ends such as `Mar-27`, or beside a 0

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** Robots were enrolled without an end if `Contract end` had `Mar-27`, `31032027`, `90d`, `####` or the output of `date`, or serial dates and a 0 for no end. `--until-column` also dropped the dates of a column `until`, with only a warning.
- **Cause:** Only [the digits of a cell](import-ignores-end-column.md) identified a date, and one other number cleared a column of serial dates.
- **Fix:** Under an English name of an end, every number counts. In any language, 0 and -1 are no value, and a year can follow the time. A displaced `until` needs `--ignore-column`.
  Under any name, a month's name in about 15 languages tells `Mar-27` from `AMR-27`, and a column with only values such as `03/27` or `31032027` counts too. Beside an end column, the other dates of each row
  without an end count, unless `--until-column` has chosen it.
- **Not noticed:** Under a name in another language, a bare year, a duration, `####`, `3.27` and a month of a further language look like a model, a measure or a version, which must import. They give only the warning of an ignored column.
- **Test:** The tests of `crates/operator/client/src/inventory/possible_ends.rs`, and `test_import_ignores_no_column_that_may_be_an_end` in `testing/system/test_grant_ends.py`.
