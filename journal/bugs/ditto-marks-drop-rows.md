# Ditto marks dropped rows from a revocation

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** With `"` for "as above" in a column before `id`, 3 of 5 robots were revoked, with exit code 0.
- **Cause:** The CSV reader joined the rows between two marks into one cell. More generally, nothing compared the list
  reader's result with its input, so each wrong guess lost IDs silently. Two earlier fixes had added further guesses.
- **Fix:** Two checks follow the reader. `input/accounting.rs` scans the raw text for runs of ID characters, and reports each
  one that the reader neither returned nor declared as a comment or another column; it needs no quorum. The plan then looks
  up every word, and lists the enrolled ones that are neither selected nor reported in `ignored_ids`, so a wrong declaration
  is visible too. They replace the search for rows inside quoted cells. Quotation marks that are all cells by themselves are
  read as text.
- **Cost:** A plan looks up every distinct word of pasted text, not only the IDs: about twice as many lookups for an export.
  The API's operation has the new field `ignored_ids`.
- **Test:** `crates/operator/client/tests/client/id_lists`; the property test with 1,500 generated texts in
  `crates/operator/client/tests/client/id_lists`; `web-tests/paste.test.js` for the console.
