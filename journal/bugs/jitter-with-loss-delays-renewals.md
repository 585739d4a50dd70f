# Jitter with loss makes renewals miss P5

- **Status:** fixed
- **Found by:** the project's own measurements.
- **Symptom:** `lossy-jitter` has a renewal p99 of 338 to 369 ms on seeds 1 to 3.
- **Cause:** The renewal timeout is three smoothed round trips, to keep probes out of a queue. Jitter lengthened it in the same way, so
  too few retransmissions fitted into 300 ms.
- **Fix:** Jitter reorders datagrams, and a queue does not. A robot smooths the time by which a summary overtakes its fragments. Above
  6 ms, it subtracts twice that from the round trip in this timeout. The p99 is 245 to 293 ms on seeds 1 to 10, which guided the design,
  and 239 to 279 ms on the unused seeds 4801 to 4810. Before, it was 319 to 385 ms on seeds 101 to 110.
- **Failed attempts:**

  | Attempt | Result |
  |---|---|
  | 1.5 round trips on every radio, and at least twice the latest sample | 272 ms, but a dense failover degraded 1.4% instead of 0.34% |
  | 1.5 round trips only after the first timeout | 285 to 319 ms |
  | Repeating a small repair without a probe | 336 to 362 ms |
  | A threshold of 7 ms without a limit on each sample | 247 to 279 ms, but one outlier exceeds it on a healthy radio. `dense_access_point_keeps_full_speed_in_an_incident_after_a_failover` failed with 0.145%, possibly by chance. |
  | A threshold of 7 ms with the limit of 20 ms | 303 ms on seed 7 |

- **Cost:** More probes on a radio with jitter. A faulty gateway can feign reordering, but the timeout stays at least 30 ms.
- **Test:** `jitter_with_loss_keeps_the_renewal_budget` in `testing/chaos/tests/scenarios/field.rs`, and
  `jitter_shortens_the_renewal_timeout_to_at_least_one_round_trip`.
