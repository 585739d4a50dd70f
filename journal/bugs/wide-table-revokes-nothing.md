# A table with over 256 columns revokes no robot

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** a table with a column `id` selects its robots, and other columns select nothing (`docs/cli.md`).
- **Symptom:** a CSV file with `id,site` and 255 or more empty columns, which a spreadsheet can write for formatted rows,
  revokes nothing. The exit code is 3, and the message advises a column named "id". Version 0.3.0 revoked the robots.
- **Cause:** `find_id_column` in `crates/operator/client/src/input/id_table.rs` gives up above `COLUMN_COUNT_MAX`, although
  it scans no rows if the header names the ID column.
- **Fix:** the limit applies only if the rows are much shorter than the header, which is the case that takes quadratic
  time.
- **Cost:** none.
- **Runs:** 2 of 2 with the trigger, and 0 of 1 with `--control` (256 columns).
- **Script:** `crates/operator/client/tests/client/id_lists`.
