# A fault on a tenth of the radio causes an overload that outlasts it

- **Status:** partly fixed: open for a restart of all gateways, and for faults in quick succession
- **Found by:** the project's own measurements.
- **Symptom:** With 80 robots on 10% of a channel, robots were limited for 4 to 12 s after a restart of a gateway, or after 3 s without
  the gateways, the radio or running replicas. A decision that committed at the end of a stall could cost 2 s.
- **Cause:** Each robot needs a certificate or a session at once. Retries and repairs of proofs fill the queue before admission sheds them.
- **Partial fix:** [Stalls](../stall-traffic.md), and [the backlog of other faults](../fault-backlog.md).
- **Remains:** When both gateways restart together, robots are limited for 13 s, and for 7 s if they restart 9 s apart. No robot gets advice without a session, and the handshakes alone need 3 s
  of the channel. Gateways that stored the robots' public keys would need none. A fault within 20 s of an overload counts as its relapse.
- **Test:** `restart_of_both_gateways_on_a_tenth_of_the_radio_causes_no_storm` in `testing/chaos/tests/scenarios/stall_recovery.rs`, an expected failure.
