# A greeting dropped numeric IDs

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** After `Hi, please revoke these`, the lines `101, 102` and `103, 104` revoked two robots, with exit code 0.
- **Cause:** The greeting passed for a header of two columns, and numbers did not count as IDs when the ID column was chosen.
- **Fix:** Numbers count if the first column has them. The text has the same form as a table `Reporter, Suspect`, so it
  selects nothing, and every row is reported with its IDs as suggestions. The checks of
  [ditto-marks-drop-rows](ditto-marks-drop-rows.md) would name the IDs even without this.
- **Cost:** The operator deletes the greeting, or accepts the suggestions in the console.
- **Test:** `crates/operator/client/tests/client/id_lists`;
  `crates/operator/client/tests/client/id_lists`.
