# A removed operator can still read robots' reports (W29)

- **Status:** open
- **Found by:** a model that wrote none of the code, by reading.
- **Symptom:** A gateway accepts a removed key for up to 30 s, and for as long as it then reaches no quorum. The same holds for a disabled
  account of a shared console until its token expires, which depends on the identity provider and has no test.
- **Cause:** Gateways cache the operators' keys, and keep them without a quorum so that operators can see the fleet in an outage.
- **Fix:** Not attempted. A shorter cache puts a fetch on the uplink for nearly every status request, and delays each by 1 s in an outage.
  Replicas would have to push removals on the feed.
- **Test:** `removed_key_is_not_accepted_without_a_fetch_after_2500_ms` in `crates/server/gateway/src/runtime/operator_keys.rs`, expected to
  fail.
