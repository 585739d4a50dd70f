# The first row of a table without a header was dropped

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** In rows `Atlas`, `boreas` and `north-0001` with a second column, `atlas` stayed active, with exit code 0.
- **Cause:** A first row without a recognizable ID was taken for a header and discarded. IDs without a digit were recognized
  only in their exact letter case.
- **Fix:** A row with an enrolled word in lower case, upper case or capitalized is no header. A header without a known column
  name is reported, as are the IDs in the other columns of its table.
- **Cost:** A table whose ID column has an undocumented name, such as `Vehicle`, gives exit code 3. Its first column is still
  revoked.
- **Test:** `crates/operator/client/tests/client/id_lists`;
  `crates/operator/client/tests/client/id_lists`.
