# A failed command of another kind deletes a saved revocation

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** a revocation is saved until it is applied, or until a command has shown why it was not.
- **Symptom:** the revocation of a robot that was not yet enrolled was saved during an outage. `robot label` for that ID failed, and
  deleted the saved revocation without a message. After the enrolment, `decision resend --yes` exited with 0 and the robot was active.
- **Cause:** `create_superseded_predicate` in `crates/operator/client/src/change/state.rs` lets a change without decisions supersede
  each saved revocation of its unknown IDs, whatever its action and reason.
- **Fix:** only a signed revocation with the same reason supersedes the revocation of an unknown ID. A change without decisions
  supersedes nothing.
- **Cost:** a saved revocation of only unknown IDs stays after a failed repetition, until a resend shows its result.
- **Runs:** 3 of 3 with `robot label`, 0 of 1 without. Release 0.3.0 also shows it.
- **Test:** `testing/system/test_saved_decisions.py`, and `crates/operator/client/tests/client/saved.rs`
