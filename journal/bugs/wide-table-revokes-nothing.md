# A table with over 256 columns revokes no robot

- **Found by** a model that wrote none of the code.
- **Promise:** a table with a column `id` selects its robots, and other columns select nothing (`docs/cli.md`).
- **Symptom:** a CSV file with `id,site` and 255 or more empty columns, which a spreadsheet can write for formatted rows,
  revokes nothing. The exit code is 3, and the message advises a column named "id". Version 0.3.0 revoked the robots.
- **Cause:** `find_id_column` in `crates/operator/client/src/input/id_table.rs` gives up above `COLUMN_COUNT_MAX`, although
  it scans no rows if the header names the ID column.
- **Proposed fix:** apply the limit only to `ColumnEvidence::Content`, and let `may_be_list` scan the rows once. Trimming
  trailing empty columns first would also do.
- **Runs:** 2 of 2 with the trigger, and 0 of 1 with `--control` (256 columns).
- **Script:** `testing/regressions/selection/wide-table-revokes-nothing.py`.
- Status: open
