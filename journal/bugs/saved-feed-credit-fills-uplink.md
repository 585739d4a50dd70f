# A faulty replica saves feed credit and spends it at once (K7)

- **Status:** open
- **Found by:** a model that wrote none of the code, by reading.
- **Symptom:** A replica that was silent for 200 site versions then sent 1 MB of one attestation before its suspension. That fills 2 Mbit/s
  for 4 s, and the credit can reach 16 MiB.
- **Cause:** Credit for versions that a feed has not sent is kept, so that a correct replica can deliver a backlog, and any message can
  spend it.
- **Fix:** Not attempted. Budgets that expire suspended correct replicas ([feed violations](../feed-violations.md)).
- **Test:** `replica_that_was_silent_cannot_send_a_burst_of_useless_messages` in `crates/server/gateway/tests/core/known_bugs.rs`, expected
  to fail.
