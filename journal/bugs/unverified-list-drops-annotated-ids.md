# Without a quorum, one note drops the rest of a list of IDs without digits

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** `revoke` applies to the other IDs, [including those before a note](../../docs/cli.md#ids).
- **Symptom:** A file had the lines `atlas`, `juno (stolen)`, `vesta` and `ceres`. During an outage, `robot revoke --ids-from` saved only `atlas`.
  The resend exited with 3, and three robots stayed active. `atlas, juno and vesta` also revokes only `atlas`. With a quorum, all are revoked.
- **Cause:** [`infer_from_layout`](unverified-list-revokes-excluded-robot.md) in `crates/operator/client/src/input/words.rs` takes only the text's first word
  and whole cells for IDs. A later row with a note then has no ID, so `read_list` takes it for the heading of a further section.
- **Runs:** 4 of 4, 0 of 1 with `--control` (a quorum), and 0 of 2 before that fix.
- **Fix:** Each row's first word counts as an ID, and so does a word after `and`.
- **Cost:** A heading without a colon [is not recognized](unverified-list-revokes-excluded-robot.md).
- **Test:** `testing/system/test_id_lists.py`.
