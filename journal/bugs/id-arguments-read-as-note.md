# `robot revoke` takes ID arguments without digits for a note

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** A revocation by ID [works without a quorum](../../docs/runbook.md#no-quorum), and an unknown word [does not hold back the other
  IDs](../../docs/cli.md#ids).
- **Symptom:** During an outage, `robot revoke amr-1 atlas juno` saves only `amr-1`, and the resend exits with 3. With a quorum, `robot revoke amr-2
  vesta cerse` leaves `vesta` active because the last ID is mistyped. `--block-unknown new-7 nova luna` selects only the first.
- **Cause:** `join_id_arguments` in `crates/operator/client/src/input/robot_ids.rs` writes `amr-1 ,atlas, ,juno`. The last word lacks its trailing
  comma, so `find_note_index` takes it for prose, and starts the note at the last cell boundary, before `atlas`.
- **Fix:** The last argument keeps its comma.
- **Cost:** None.
- **Test:** `testing/system/test_id_lists.py`.
