# An export without its key column selects no robot

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** `--ids-from` reads a table with a column `id`, such as an [edited export](edited-export-is-refused.md).
- **Symptom:** After one key rotation, a full export was cut to the columns `id`, `site` and `status`. With that file, `robot label
  --ids-from` changed no robot and exited with 3. Before 16de32b2, it exited with 0.
- **Cause:** `is_retired_key_row` needs a `key_hash`. Without it, the row `,,retired` counts as a note that may exclude any robot.
- **Fix:** A row whose only content is that status names no robot, and is ignored too.
- **Cost:** None.
- **Test:** `crates/operator/client/tests/client/id_lists`.
