# `--block-unknown` blocks the words of titles and notes, and later notes then revoke robots

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** A title or a note [selects nothing, is named, and gives exit code 3](../../docs/cli.md#ids).
- **Symptom:** With `--block-unknown`, the lines `Please revoke:`, `amr-1 rammed` and `amr-9` also block the IDs `Please`, `revoke:` and `rammed`, and
  exit with 0. From then on, the list `amr-2 rammed amr-3` also revokes `amr-3`, without that option.
- **Cause:** `split_line` in `crates/operator/client/src/input/robot_ids.rs` returns a title's words and a one-word note as valid IDs, and relies on
  their being unknown. `read_id_records` in `selection/ids.rs` counts a blocked ID as enrolled, so the word starts no note any more.
- **Fix:** The list reader records the words that occur only in titles and notes. Those are named, and not blocked.
- **Cost:** To be blocked, an ID without a digit needs its own row or argument. A word that is already blocked still counts as an ID.
- **Test:** `testing/system/test_id_lists.py`.
