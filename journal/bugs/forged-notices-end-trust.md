# A host on the network can end leases and trust early (K4)

- **Status:** open
- **Found by:** a model that wrote none of the code, by reading.
- **Symptom:** A host without any key closes both of a robot's sessions, answers its hellos and claims its removal, and the robot gives up
  its lease. A refuted notice also makes the robot ignore that gateway's notices for 10 minutes. No trust is created or extended.
- **Cause:** A welcome does not authenticate the gateway: anyone can encapsulate a secret to the key in a hello.
- **Fix:** Not attempted. Robots would need the gateways' keys and a signed welcome, which is a new session protocol.
- **Test:** `host_that_only_injects_datagrams_cannot_withdraw_a_lease` in `crates/robot/robot/tests/renewal/forged_sessions.rs`, expected to
  fail.
