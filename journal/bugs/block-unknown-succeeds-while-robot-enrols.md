# `revoke --block-unknown` succeeded while the robot enrolled

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Symptom:** after a preview without a quorum, the ID was rejected as unknown and then enrolled. The command exited with 0, and
  the robot was active.
- **Cause:** the second plan dropped every `Revoke` whose ID had been sent, even in vain, and the report hid the rejection because
  it assumed a `Block`.
- **Fix:** an ID that was rejected as unknown gets a new entry, and a rejection is hidden only if a later entry for the ID exists.
- **Cost:** nothing measurable; one more decision in this race.
- **Test:** `testing/system/test_command_results.py`, and `an_id_that_is_enrolled_between_…`
  in `crates/operator/client/tests/client/saved.rs`.
