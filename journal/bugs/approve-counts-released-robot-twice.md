# `robot approve` counts a released robot a second time

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** `approve` refuses only if more robots wait than the token has left.
- **Symptom:** a token for two enrolled one robot, which was retired, and its ID was released. `robot waiting` listed its retired key
  without a problem. When the second robot joined, `approve` enrolled nothing and exited with 1. Naming the robot avoids it.
- **Cause:** [the fix for retired robots](approve-counts-enrolled-robot-twice.md) corrects only `claim_count`. After a release,
  `set_problems` in `crates/operator/client/src/join/approval.rs` finds the old request approvable, so `plan_approval` counts it in
  its second check.
- **Fix:** a request whose ID was once enrolled with its key always has a problem. `robot waiting` shows it, and `approve` names it as
  not applied and counts it in neither check.
- **Cost:** the client reads the log history of each requested ID that is unenrolled and has one.
- **Runs:** 3 of 3 with the trigger, and 0 of 1 with `--control` (no release).
- **Test:** `testing/system/test_join_tokens.py`
