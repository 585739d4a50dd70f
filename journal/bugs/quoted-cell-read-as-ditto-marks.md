# A quoted cell between two line breaks revokes the robot that it mentions

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** other columns select nothing (`docs/cli.md`).
- **Symptom:** in a CSV file `id,contacts`, the only quoted cell holds a line break, `north-0003` and a line break. `revoke`
  also revoked `north-0003`, with exit code 0. Version 0.3.0 did not.
- **Cause:** each quotation mark is then a cell by itself on its line, so `replace_ditto_marks` in
  `crates/operator/client/src/input/id_table.rs` replaces both, and the cell's content becomes a row.
- **Fix:** a quotation mark that is alone on its line is no ditto mark. If the closing mark is followed by a further
  cell, the text is also a valid table with ditto marks, and is read as one, which errs towards revoking.
- **Cost:** none.
- **Runs:** 2 of 2 with the trigger, and 0 of 1 with `--control` (no second line break).
- **Script:** `crates/operator/client/tests/client/id_lists`.
