# A capitalized ID makes a list revoke excluded robots and omit listed ones

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** An ID in another letter case selects its robot, a further section selects nothing, and `revoke` applies to [the IDs before a
  note](../../docs/cli.md#ids).
- **Symptom:** The robots `atlas` and `juno` are enrolled, and there is a quorum. The lines `Atlas`, `Do not revoke:` and `amr-3` revoke both robots.
  The lines `amr-1`, `Juno (stolen)` and `amr-2` revoke only `amr-1`. Both exit with 3. In lower case, both lists work.
  A dry run of `amr-1 (Ceres)` also selects `ceres`, and exits with 0.
- **Cause:** `is_prose` in `crates/operator/client/src/input/words.rs` tests only the exact spelling, whereas `match_spellings` later corrects it. So
  `read_list` finds no ID above the heading, and takes the annotated row for a heading.
- **Fix:** With a quorum, a word is not prose if it is enrolled in lower case, in upper case or capitalized.
- **Cost:** A word of a note that is also a robot's ID counts as that ID in those spellings too.
- **Test:** `crates/operator/client/tests/client/id_lists`.
