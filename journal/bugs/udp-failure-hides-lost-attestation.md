# A site loses its leases if UDP fails just before an attestation

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** If chain values stop for 300 ms, the feed returns to TCP. If they arrive without their attestation, the gateway subscribes again (`docs/protocol/feed.md`).
- **Symptom:** A firewall starts to drop the feeds' UDP less than 300 ms before a decision commits, while attestations use UDP. TCP works and all replicas are healthy,
  but both gateways keep the old version for as long as its chain had been in use. After a chain of 12 s, all robots lacked a lease for 10 s. A chain lasts up to 60 s.
- **Cause:** An `Extension` on TCP does not name its chain, so the gateway applies it to the last attestation that it has. `apply_extension` in
  `crates/protocol/core/src/attestation.rs` accepts an index up to the verified one without a check. The repair starts only when the new chain's index passes the old one's.
- **Fix:** The gateway compares a chain value from TCP with its verified one, and subscribes again if they contradict each other.
- **Cost:** Up to one chain of hashes for each late value.
- **Test:** `testing/system/test_gateway_feeds.py`.
