# A fast clock makes `decision resend` reverse later trust without asking

- **Status:** open
- **Found by:** a model that wrote none of the code.
- **Promise:** `decision resend` asks first if a robot has gained trust since the change was signed (`docs/cli.md`).
- **Symptom:** a console whose clock was 2 minutes fast saved a retirement of `amr-1` during an outage. Another operator then retired
  the robot, released its ID and enrolled a new robot. `decision resend` without `--yes` retired the new robot and exited with 0. That
  robot's key can never be used again.
- **Cause:** since [the fix for held revocations](earlier-admission-holds-saved-revocation.md), `find_added_trust` in
  `crates/operator/client/src/change/later_changes.rs` counts an entry only if its author's clock is later than the change's. It does so
  even if the preview's version proves that the operator had not seen the entry, and also for a retirement, which cannot be undone.
- **Runs:** 3 of 3 with the trigger, and 0 of 2 with `--control` (a correct clock).
- **Test:** `testing/regressions/submission/fast-clock-hides-later-trust.py`, expected to fail.
