# A fault on a tenth of the radio causes an overload that outlasts it

- **Status:** partly fixed: open for faults that end all leases or sessions
- **Found by:** the project's own measurements.
- **Symptom:** With 80 robots on 10% of a channel, robots are limited for 4 to 12 s after a restart of a gateway, or after 3 s without
  the gateways, the radio or running replicas. A decision that commits at the end of a stall can cost 2 s.
- **Cause:** Each robot needs a certificate or a session at once. Retries and repairs of proofs fill the queue before admission sheds them.
- **Partial fix:** [A stall and a gateway's death](../stall-traffic.md) cause none.
- **Test:** `gateway_that_restarts_on_a_tenth_of_the_radio_causes_no_storm` in `testing/chaos/tests/scenarios/stall_recovery.rs`, an expected failure.
