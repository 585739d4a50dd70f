# A note of two lines in another column fails a change

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** other columns select nothing, and do not change the exit code (`docs/cli.md`).
- **Symptom:** a valid CSV file has the quoted note `hit rack 7, then`, a line break, `stopped at dock 2`. `revoke` applies
  but exits with 3, and names `... 2` and `... 7` as not applied. `reinstate` changes no robot. Version 0.3.0 applied both.
- **Cause:** `ignore_cells` in `crates/operator/client/src/input/id_table.rs` does not declare a cell with a line break and a
  delimiter as ignored, so `report_dropped_words` reports each of its words that has a digit.
- **Fix:** a cell with a line break and a delimiter counts as swallowed rows only if it holds a possible ID. Requiring a
  delimiter after the line break failed: a stray quotation mark in the first column swallows its own row's ID.
- **Cost:** such a note that mentions a robot still gives exit code 3.
- **Runs:** 2 of 2 with the trigger, and 0 of 1 with `--control` (no line break).
- **Script:** `crates/operator/client/tests/client/id_lists`.
