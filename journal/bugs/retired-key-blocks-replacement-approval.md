# A retired key's join request blocks the approval of the robot's replacement

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** `robot approve` enrols the waiting robots that hold the token. For a released ID, `robot waiting` advises "join with a new key".
- **Symptom:** a robot was approved, retired and released. Its replacement joined with the same ID and token. `approve` enrolled nothing and
  exited with 3: "2 keys claim this ID". One of them is the retired key. The message gives the remedy, an approval of `ID=KEY_HASH`.
- **Cause:** a gateway keeps a request for 10 minutes. `set_problems` in `crates/operator/client/src/join/approval.rs` counts the claims
  before `mark_former_enrolments` identifies the old one.
- **Fix:** the claims are counted afterwards, without the keys that the ID has had by an enrolment or a rotation. Replicas reject those
  keys (R5), so no waiting robot can be displaced. An approval of the ID selects the other request.
- **Cost:** none.
- **Runs:** 3 of 3 with the trigger, 0 of 1 with `--control` (another ID), and 1 of 1 with release 0.3.0.
- **Test:** `testing/system/test_join_tokens.py`.
