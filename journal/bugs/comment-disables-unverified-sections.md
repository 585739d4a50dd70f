# Without a quorum, a number in a comment makes a list revoke its excluded robots

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** Comments, notes and further sections [select nothing](../../docs/cli.md#ids).
- **Symptom:** A file had the lines `# incident 42`, `atlas`, `Do not revoke:` and `vesta`. During an outage, `robot revoke --ids-from` saved both robots,
  and the resend revoked them. So does a file with `amr-1` in the excluded section, which is revoked too, and one with the headings `[revoke]` and `[keep]`.
- **Cause:** [`infer_from_layout`](unverified-list-revokes-excluded-robot.md) in `crates/operator/client/src/input/words.rs` skips a text if any word, even in a comment,
  has a digit, hyphen or underscore. It also trims the brackets of `[keep]` and takes that heading for an ID.
- **Runs:** 4 of 4, and 0 of 1 with `--control` (no number).
- **Fix:** Comments, headings and item numbers do not count as IDs with a digit.
- **Cost:** None.
- **Test:** `testing/system/test_id_lists.py`.
