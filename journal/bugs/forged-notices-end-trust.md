# A host on the network can end leases and trust early

- **Status:** partly fixed, and open for an agent's first session ever with a gateway
- **Found by:** a model that wrote none of the code, by reading.
- **Symptom:** A host without any key closed both of a robot's sessions, answered its hellos and claimed its removal, and the robot gave up
  its lease. A refuted notice also makes the robot ignore that gateway's notices for 10 minutes. P3 holds throughout.
- **Cause:** A robot discarded a working session after one unauthenticated `UnknownSession` or cookie rejection. And a welcome does not
  authenticate the gateway: anyone can encapsulate a secret to the key in a hello.
- **Fix:** The robot keeps its key until three probes get no authentic reply. A probe whose cookie is rejected does not count, so
  forged cookies do not help. A host that only injects datagrams can no longer replace a session while the gateway's replies arrive.
  A first version also probed after the cookie rejections of an ordinary boot, and failed `early_contacts_hide_roaming_gaps`.
- **Second fix:** The host could still answer a hello first after a gateway's restart, or after the radio had lost all three probes. A gateway now derives
  each session's secret from its key file, and the robot pins the first one. A session under another secret works, because the gateway may have a new key.
  But each rejection by the true gateway then causes a hello, and the welcome under the pinned secret replaces that session at once. While no session is pinned,
  the robot ignores notices of its own removal. It also spares the robot the decapsulation after a restart.
  Waiting two round trips for the pinned welcome would not do: the gateway is usually down when the host answers.
  A recorded datagram has the same key after an eviction, so an unused session now stays for the lifetime of a cookie, one hour.
- **Third fix:** The host could answer the first hellos after each start of an agent. The agent now stores the ID of each pinned key, which is a public hash of it.
  Storing had been rejected because one forged first contact would last for ever. But without it the host could repeat that at every start, so the exposure only shrinks.
  Deleting `gateway-pins.bin` ends a forged pin, and so do 10 minutes of a session with the true gateway.
- **Still open:** The host can answer the hellos of a new agent, or those to a new gateway, as with SSH's first connection. If all
  gateways get new keys, or restart without key files, a revoked robot learns of its removal only at its renewal for 10 minutes.
- **Rejected for that case,** by analysis:

  | Design | Why not |
  |---|---|
  | Ignore notices after two different welcomes | One injected welcome would disable true notices, so a revoked robot would stay trusted longer. |
  | Treat the second of two welcomes as the pinned one | The host would no longer have to win the race. |
  | Keep the lease until a renewal confirms the notice | A revoked robot would slow later, and refusals are not authenticated either. |
  | End the 10 minutes with the session | A lying gateway would open a new session after each false notice. |
  | Signed welcomes | Replicas would have to certify the gateways' keys to robots. Each welcome would grow by 3.7 kB with ML-DSA, in the busiest moment of a radio. A robot must still accept unsigned ones from gateways without a key file. Forged refusals would slow it all the same. |

- **Cost:** After a gateway's restart, each robot sends it three more small datagrams. One without another gateway opens its session
  90 ms later, or up to 520 ms on a congested radio. A robot whose address changes now needs no hello. No format changes.
- **Test:** `crates/robot/robot/tests/renewal/forged_sessions.rs`. `host_that_only_injects_datagrams_cannot_withdraw_a_lease` now passes.
  So does `host_that_answers_hellos_after_a_gateway_restart_cannot_withdraw_a_lease`, and the same for a restarted robot.
  `testing/system/test_gateway_changes.py` checks the stored pins. `host_that_answers_the_first_hellos_of_a_robot_cannot_withdraw_a_lease` is expected to fail.
