# An audit search returns the decisions of another robot or operator

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** letter case matters in a robot ID, `--robot` gives only decisions with an entry for that robot, and
  `--operator eva` gives what `eva` signed (`docs/cli.md`).
- **Symptom:** the operator `Eva` revoked `AMR-1`. `audit list --robot amr-1` and `--operator eva` both returned that
  decision, although `amr-1` and `eva` exist and had no part in it. The table shows a batch only as a count of changes,
  which hides the difference.
- **Cause:** `SearchRow` and `create_predicate` in `crates/protocol/registry/src/search.rs` compare IDs and names in
  lower case, and `read_matches` in `crates/operator/client/src/audit_search.rs` does not narrow the result.
- **Fix:** if the robot or a present operator exists as typed, the client drops matches of other spellings. Otherwise
  the search still ignores letter case, which finds a mistyped name.
- **Cost:** one more read for each of the two conditions.
- **Runs:** 2 of 2 with the trigger, and 0 of 1 with `--control` (the names are `amr-2` and `eve`).
- **Test:** `testing/system/test_histories.py`.
