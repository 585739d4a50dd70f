# An edited export selects no robot and cannot be imported

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** column order and other columns do not matter (`docs/cli.md`), and `--ids-from` reads a table with a column `id`.
- **Symptom:** an operator exported a cluster that had one retired key, and filled a new column in every row. `robot import` exited with 1:
  "robot ID has 0 bytes". `robot label --ids-from` changed no robot and exited with 3. It did the same after a reversal of the columns, a
  capitalised header or the deletion of `key_hash`. `robot revoke --ids-from` revoked the robots, but exited with 3.
- **Cause:** an export now has [rows for retired keys](export-forgets-retired-keys.md). `parse_retired_key` in `inventory/csv_reader.rs` and
  `is_retired_key_row` in `input/id_table.rs` (both in `crates/operator/client/src`) require exactly two filled cells. The latter also requires
  the exported names and order of the columns.
- **Runs:** 3 of 3 with the trigger, 0 of 1 with `--control` (no retired key), and 0 of 1 with release 0.3.0.
- **Fix:** Both readers recognize such a row by its empty ID and its status, whatever the other columns hold.
- **Cost:** None.
- **Test:** `testing/system/test_id_lists.py`.
