# Forged datagrams get a correct feed suspended

- **Status:** fixed
- **Found by:** a model that wrote none of the code, by reading.
- **Symptom:** Copies of the gateway's own probe, sent back to it, suspend the replica that the probe was for. Repeated suspensions grow to
  4 minutes, and so outlast the attack.
- **Cause:** Every datagram with the connection's token is charged to the replica's budget, and the token travels in clear.
- **Fix:** A debt to which datagrams may have added suspends nothing. The feed moves to TCP for 10 s, and its datagrams are ignored. A replica
  that continues a flood there is suspended. One that keeps sending datagrams gains nothing, because it could always omit the token.
- **Cost:** A flood of valid messages over UDP gets 12 KiB and a round trip more. Forged datagrams can keep a feed on TCP until 10 s after
  the attack; a host on the path can also cause that by dropping datagrams.
- **Test:** `datagrams_that_a_replica_did_not_send_do_not_suspend_it` and the two tests after it in `crates/server/gateway/tests/core/datagrams.rs`.
