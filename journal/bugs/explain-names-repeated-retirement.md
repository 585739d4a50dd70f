# `robot explain` names a retirement that changed nothing

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** `robot explain` names the cause of a robot's state (`docs/runbook.md`).
- **Symptom:** an administrator retired a robot as stolen. Another site's operator repeated the retirement as "cleanup".
  The finding then said that this operator had retired it, with that time and reason. A restore names the first
  retirement.
- **Cause:** `describe_cause` in `crates/operator/client/src/explain.rs` takes the newest `retire` event, and a repeated
  retirement applies without an effect.
- **Fix:** the finding names the oldest retirement since the last enrolment or release.
- **Cost:** none.
- **Runs:** 2 of 2 with the trigger, and 0 of 1 with `--control` (no second retirement).
- **Test:** `testing/system/test_histories.py`.
