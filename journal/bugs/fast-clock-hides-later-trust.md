# A fast clock makes `decision resend` reverse later trust without asking

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** `decision resend` asks first if a robot has gained trust since the change was signed (`docs/cli.md`).
- **Symptom:** a console whose clock was 2 minutes fast saved a retirement of `amr-1` during an outage. Another operator then retired
  the robot, released its ID and enrolled a new robot. `decision resend` without `--yes` retired the new robot and exited with 0. That
  robot's key can never be used again.
- **Cause:** since [the fix for held revocations](earlier-admission-holds-saved-revocation.md), `find_added_trust` in
  `crates/operator/client/src/change/later_changes.rs` counts an entry only if its author's clock is later than the change's. It does so
  even if the preview's version proves that the operator had not seen the entry, and also for a retirement, which cannot be undone.
- **Fix:** a clock can add a question, but cannot remove one. Trust after a previewed version or after the client's log position needs
  a confirmation. The position is the last log head or own addition of trust that the key saw. It counts for 5 minutes, measured on the
  client's clock alone, because an old one would hold revocations back for every admission since. Without either, the order is unknown:
  a retirement asks, and a revocation or zone removal is sent and names each robot's last added trust in `reversed_entries`.
- **Not changed:** an entry of unknown order still asks if its timestamp is later, or if the change only repeats the revocation that it
  lifted. A robot's first enrolment asks only if it follows the preview or its timestamp is later.
- **Cost:** trust that was added between the position and the signature, at most 5 minutes without a preview, holds a saved revocation
  until it is confirmed. The `.sequence` file has 16 bytes instead of 8, and a console rewrites it every 10 s, without a sync.
- **Runs:** 3 of 3 with the trigger, and 0 of 2 with `--control` (a correct clock).
- **Test:** `testing/system/test_saved_decisions.py`, and `processes.rs` and `saved.rs` in
  `crates/operator/client/tests/client`.
