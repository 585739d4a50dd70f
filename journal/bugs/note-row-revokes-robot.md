# The output denied that a row with a note selected its robot

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** `north-0012 is fine, leave it` revoked north-0012, as documented, while the output said that the row selects
  no robot.
- **Cause:** A note that was split off its row got the message for whole rows.
- **Fix:** The reader records which IDs precede each note, and the message says that the selection includes them.
- **Cost:** Nothing measurable: one message changed.
- **Test:** `crates/operator/client/tests/client/id_lists`; `crates/operator/client/tests/client/id_lists`.
