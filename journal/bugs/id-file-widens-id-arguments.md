# IDs and `--ids-from` together select the robots of either

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** A change [selects the robots that meet all conditions](../../docs/cli.md#selecting-robots). The help describes IDs as
  "Only these robots", and `--ids-from` as "Only the robots in FILE".
- **Symptom:** `robot reinstate amr-1 --ids-from FILE --yes` reinstated every robot in the file, and exited with 0.
  Without `--yes`, the preview lists them.
- **Cause:** `into_selector` in `crates/qlease/src/commands/client/robot/selector.rs` appends the file to the arguments. Every other option narrows the selection.
- **Runs:** 2 of 2, and 0 of 1 with `--control` (`--search amr-1`).
- **Fix:** Every change but `revoke` and `remove-zones` refuses the combination. Those two keep applying to every named robot.
- **Cost:** A script that relied on the union needs two commands.
- **Test:** `testing/system/test_id_lists.py`.
