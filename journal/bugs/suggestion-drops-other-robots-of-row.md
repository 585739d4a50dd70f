# A suggestion in the console drops the other robots of its row

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** the preview selects or names every enrolled ID of pasted text.
- **Symptom:** `north-0002/north-0003` offers one button for each robot. The first click replaces the whole row, so the other robot
  and its button vanish, and the preview has no warning left. `please revoke North-0003, north-0001 and north-0002` offers only
  "Use north-0001, north-0002", which drops the third robot in the same way. Only the line beside Undo still quotes the row.
- **Cause:** `createFindings` in `crates/operator/console/assets/preview.js` joins the suggestions only if the row has whitespace, a
  comma, a semicolon or a bar. `name_unselected_ids` in `crates/operator/client/src/plan/identification.rs` suggests only exact spellings.
- **Fix:** the server also suggests the robots that a row spells in another letter case. `listCorrections` joins the suggestions
  whenever they are words of the row, whatever separates them. The row's other words with a letter and a digit stay in the preview
  as reported items with their own suggestions, so a mistyped ID is neither dropped nor selected.
- **Cost:** such a word that is no ID, like `zone-0`, stays reported until it is removed. No additional read.
- **Runs:** 2 of 2 for each text, 0 of 2 for a sentence with exact IDs.
- **Test:** `crates/operator/console/web-tests/paste.test.js`, the two tests of the robots of a row.
