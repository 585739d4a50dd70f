# `decision resend` does not name a reinstatement that a label change follows

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** if the order is unknown, a saved revocation "is sent, and names what it reverses" (`docs/cli.md`).
- **Symptom:** a client whose clock was 10 minutes fast saved a revocation during an outage. Another operator then revoked, reinstated and
  labelled the robot. `decision resend` revoked it again and exited with 0, without a question or a note.
- **Cause:** without a preview or a recent log position, `find_added_trust` in `crates/operator/client/src/change/later_changes.rs` stops at
  the first entry that adds no trust and whose timestamp is over 5 minutes before the change's.
- **Fix:** the notes come from `list_reversed_entries`, which runs after the acknowledgement. It follows each robot's history back from
  the applied removal and reads no clock. A longer search before the send would have delayed the revocation.
- **Cost:** the report of a resend waits for these log reads. There are none for a robot that has only its enrolment, or no entry after
  the preview or log position.
- **Runs:** 2 of 2 with the trigger, and 0 of 1 with `--control` (no label change).
- **Test:** `testing/system/test_saved_decisions.py`.
