# A lift rejects an admitted robot whose response is slow or overtaken

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** the ID, the nonce and the response of a challenge can travel over any channel. No time limit is stated.
- **Symptom:** a correct response that takes 3.2 s, as through a fleet manager that polls, is rejected with "the authenticator does not match the
  message", which suggests an impostor. Every retry over that channel fails too. Delays of up to 2.5 s passed. A prompt response is also rejected,
  as a duplicate, if the lift first verifies a later application message of that robot.
- **Cause:** `crates/robot/agent/src/client/entry.rs` sends the response as an application message. `verify_message` in
  `crates/robot/robot/src/peer/application.rs` then applies the 3 s lifetime of the receiver's nonce and the peer's one replay window, although
  the challenge has a single-use nonce of its own.
- **Fix:** the lift's agent stores its nonces for 63 s and has a method `verify_response`, which skips the replay window. The challenge's own
  nonce, accepted once, excludes a replay, and the robot's trust is checked when the response arrives. A challenge has a timeout of 60 s with
  its own error. A separate domain for the response was rejected, because lifts and robots of different versions could then not cooperate.
- **Cost:** at most 16 KiB in each agent, and up to 630 HMACs for a wrong response. The response's format is unchanged. The former limits
  apply until both the lift's library and its agent are upgraded.
- **Tests:** the script, and the last three in `crates/robot/robot/src/peer/tests/application.rs` (order, timeout and revocation).
- **Runs:** 2 of 2 with the delay, 0 of 1 with `--control`. The overtaken response: 2 of 2, and 0 of 2 without the message; the script omits it.
- **Script:** `testing/system/test_library.py`.
