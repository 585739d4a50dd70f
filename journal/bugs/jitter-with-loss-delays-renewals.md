# Jitter with loss makes renewals miss P5 (K13)

- **Status:** open
- **Found by:** the project's own measurements.
- **Symptom:** `lossy-jitter` has a renewal p99 of 338 to 369 ms on seeds 1 to 3.
- **Cause:** Not traced. With hops of up to 70 ms and losses in bursts, few retransmissions fit into 300 ms.
- **Fix:** Not attempted.
- **Test:** `jitter_with_loss_keeps_the_renewal_budget` in `testing/chaos/tests/scenarios/field_misses.rs`, expected to fail.
