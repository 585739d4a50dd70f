# A reinstated robot never leaves a stale source port, and says that it has no grant

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** Without a lease, the agent tries another source port, so a stale NAT entry does not strand it. Its reason
  names the cause.
- **Symptom:** A robot with a neighbour was revoked. A firewall rule then dropped the datagrams from its present ports, and it was
  reinstated. After 35 s it still had no lease, and its reason was `no_grant`. Without the revocation it changed its port and recovered.
- **Cause:** `get_motion_mode` in `crates/robot/robot/src/robot.rs` returns `NoGrant` while `is_lease_withdrawn` holds, even if no gateway
  answers. Only a new lease discards the removal notices. `SourcePort` in `crates/robot/agent/src/source_port.rs` never changes the port
  for that reason. By reading, the notices also hide `key_mismatch` and `no_quorum` after a reinstatement.
- **Runs:** 3 of 3, also 1 of 1 with 0.3.0, and 0 of 2 with `--control`.
- **Fix:** Notices give the reason only for 3 s, or until a renewal fails if that is later. They withdraw the lease as before.
- **Cost:** A revoked robot that reaches no gateway or quorum says so instead of `no_grant`, as one without notices does.
- **Test:** `testing/system/test_agent_network.py`.
