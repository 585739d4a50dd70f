# Without a quorum, a list of IDs without digits also revokes the robots of its notes

- **Status:** fixed, by [a reader that interprets no language](../id-lists.md). The rest of this file describes the former reader.
- **Found by:** a model that wrote none of the code.
- **Promise:** A note or a further section [selects nothing](../../docs/cli.md#ids).
- **Symptom:** A file had the lines `atlas hit juno`, `Do not revoke:` and `vesta`. `robot revoke --ids-from --yes` saved all three robots during an outage,
  and the resend revoked them. It exited with 3 for the other words. With a quorum, the file revokes only `atlas`.
- **Cause:** `plan_change` in `crates/operator/client/src/plan.rs` then parses without the enrolled IDs, so every word without a digit, hyphen or
  underscore is prose. `input/robot_ids.rs` recognizes a note or heading only after a word that is not prose, and otherwise selects every word.
- **Runs:** 3 of 3, and 0 of 2 with `--control` (a quorum).
- **Fix:** If a text has only such words, each row's first word and each word with its own cell count as IDs. The rest is named as usual.
- **What remains:** Without the enrolled IDs, `Keep these` and `juno stolen` look alike. Taking both for headings [left listed robots active](unverified-list-drops-annotated-ids.md).
  `heading_without_a_colon_ends_the_list` in `input/words.rs` is expected to fail.
- **Cost:** Without a quorum, three such IDs with only spaces between them select the first and name the others. Arguments are not affected.
- **Test:** `testing/system/test_id_lists.py`.
