# Forged datagrams get a correct feed suspended (K4)

- **Status:** open
- **Found by:** a model that wrote none of the code, by reading.
- **Symptom:** Copies of the gateway's own probe, sent back to it, suspend the replica that the probe was for. Repeated suspensions grow to
  4 minutes, and so outlast the attack.
- **Cause:** Every datagram with the connection's token is charged to the replica's budget, and the token travels in clear.
- **Fix:** Not attempted. It needs a tag under a key of the TLS connection, which changes the feed protocol. Charging nothing would let a
  faulty replica flood the uplink.
- **Test:** `datagrams_that_a_replica_did_not_send_do_not_suspend_it` in `crates/server/gateway/tests/core/known_bugs.rs`, expected to fail.
