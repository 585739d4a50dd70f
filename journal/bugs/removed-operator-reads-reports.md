# A removed operator can still read robots' reports

- **Status:** fixed for a gateway that reaches three replicas
- **Found by:** a model that wrote none of the code, by reading.
- **Symptom:** A gateway accepts a removed key for up to 30 s, and for as long as it then reaches no quorum. The same holds for a disabled
  account of a shared console until its token expires, which is [still open](disabled-account-keeps-console.md).
- **Cause:** Gateways cache the operators' keys, and keep them without a quorum so that operators can see the fleet in an outage.
- **Fix:** The cache lasts 2.5 s. It is also refreshed every 20 s, because a key that was removed days before an outage worked in it if
  nobody had asked for reports since. Three replicas that omit a key remove it. A request that exceeds the timeout keeps its connection, so frequent fetches cause no handshakes on a congested uplink.
- **Left:** A gateway that reaches fewer than three replicas cannot tell a removed key from a current one. It could only refuse all operators
  in an outage. A console cannot tell that an account is disabled before the identity provider says so.
- **Cost:** While a console is open, a gateway fetches 32 bytes for each operator from each replica every 4 s instead of 30 s. Every second
  status request waits for that: one round trip, or 1 s in an outage.
- **Tests:** `removed_key_is_not_accepted_without_a_fetch_after_2500_ms`, `three_replicas_with_state_remove_a_key_without_a_quorum` and
  `status_reports_follow_a_revocation_and_a_gateway_restart`.
