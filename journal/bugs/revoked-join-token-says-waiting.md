# A robot with a revoked join token only said that it waits

- **Status:** fixed

Found by a model that wrote none of the code.

**Symptom.** `qlease-agent join` with a revoked token asked for `qlease robot approve`, which refuses.

**Cause.** Gateways know no tokens and cannot verify requests, so the robot has no way to learn a token's state.

**Fix.** The message says that the robot cannot tell, and names `qlease robot waiting`, which reports the revoked token. Giving gateways
the tokens would be a new protocol feature. No robot is enrolled or trusted wrongly.

**Cost.** None.

**Test.** `waiting_message_says_that_the_token_state_is_unknown` in `crates/robot/agent/src/join.rs`.
