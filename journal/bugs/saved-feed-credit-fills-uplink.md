# A faulty replica saved feed credit and spent it at once

- **Status:** fixed
- **Found by:** a model that wrote none of the code, by reading.
- **Symptom:** A replica that was silent for 200 site versions then sent 1 MB of one attestation before its suspension. That fills 2 Mbit/s
  for 4 s, and the credit could reach 16 MiB.
- **Cause:** Credit for versions that a feed has not sent is kept, so that a correct replica can deliver a backlog, and any message could spend it.
- **Fix:** A second balance saves at most 16 KiB. When it is overdrawn, the gateway reconnects the feed and cancels its savings, provided that five other feeds
  are fresh. A correct replica thus loses its obsolete backlog and is not suspended, as it was by [budgets that expired](../feed-violations.md).
  One that continues is suspended, after under 75 kB in total.
- **Cost:** One handshake after a backlog of about a dozen versions.
- **Not covered:** Updates have their own credit, and a frame is charged only when it is complete. So a faulty replica can still send [large false updates](false-updates-fill-uplink.md),
  or flood the uplink without a connection. `docs/protocol/feed.md` states both limits.
- **Test:** `replica_that_was_silent_cannot_send_a_burst_of_useless_messages` and the test after it in `crates/server/gateway/tests/core/budgets.rs`.
