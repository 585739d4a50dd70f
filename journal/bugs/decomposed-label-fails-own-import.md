# A label in decomposed Unicode makes a cluster's own export invalid

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** With a label that has `e` and U+0301, `robot import` of the cluster's own export reported a differing row and exited with 1.
- **Cause:** The import composes the file's text, and compared it bytewise with labels that are stored as typed.
- **Fix:** The import compares labels in composed form, which also covers those that earlier releases stored. An import that enrols the
  robot still stores the composed form.
- **Cost:** None in speed or format.
- **Test:** `a_label_in_decomposed_unicode_matches_its_own_row` in `crates/operator/client/tests/client/import.rs`.
