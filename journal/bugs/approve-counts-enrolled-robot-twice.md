# `robot approve` counts a robot that the token has already enrolled a second time

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** with `--count` set to the size of the delivery, `approve` refuses only if more robots wait than the token has left.
- **Symptom:** a token for two enrolled one robot, which was then retired or given a new key. When the second robot joined, `approve`
  enrolled nothing, and exited with 1: "robot count exceeds the join token's remaining count of 1". Naming the robots avoids it.
- **Cause:** a gateway keeps a request for 10 minutes. `list_waiting_robots` in `crates/operator/client/src/join/approval.rs` omits it
  only while the robot has that key. `plan_approval` then counts it, although it is already in the token's `used_count`.
- **Fix:** a request does not count if its ID was once enrolled with its key. It is still listed with its problem, and `approve`
  names it as not applied, as in 0.3.0.
- **Cost:** if the token cannot cover all requests, the client reads the log history of the requested IDs.
- **Runs:** 3 of 3 with `robot retire`, 1 of 1 with `robot rotate-key`, 0 of 1 with neither. Release 0.3.0 enrols the second robot.
- **Test:** `testing/system/test_join_tokens.py`
