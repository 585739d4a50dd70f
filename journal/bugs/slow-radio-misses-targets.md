# A radio of 6 Mbit/s misses P5 with the default suite

- **Status:** fixed
- **Found by:** the project's own measurements.
- **Symptom:** With the whole fleet, seeds 4803 and 5001 have a renewal p99 of 379 and 315 ms. With 120 robots, four of six seeds exceed
  0.01% degraded time. Its test was ignored, so CI never ran it.
- **Cause:** ML-DSA certificates leave the channel too little headroom. FN-DSA-512 meets the targets.
- **Fix:** [Delegated FN-DSA keys](../delegated-keys.md) are the default. Those seeds then have a p99 of at most 91 ms, and no degraded time.
  ML-DSA alone now meets the targets too: at most 194 ms on those seeds and on 1 to 8, and with 120 robots on seeds 1 to 30. I did not find which change since did that.
- **Failed attempts:** Certificates cause this queue, so a longer batch spacing delays new contacts and saves little. These are means of
  the steady window, on six or eight seeds with 120 robots, and on seeds 1, 2, 4803 and 5001 with all 600.

  | Attempt | Degraded of 120, % | Degraded of 600, % | p99 of 600, ms |
  |---|--:|--:|--:|
  | None | 0.015 | 0.036 | 232 |
  | A renewal timeout of at least 60 ms | 0.011 | | |
  | A second download after 12 round trips | 0.012 | | |
  | No batch during a renewal behind a queue | 0.010 | | |
  | A batch spacing of at most 50 ms | 0.004 | 0.025 | 254 |
  | At most 30 ms | 0.002 | 0.075 | 281 |
  | At most 30 ms, with the first two attempts | 0.009 | 0.020 | 241 |

  With 30 ms, 120 robots met every target on eight seeds, but the whole fleet did not. A dense access point with a withholding gateway
  then collapsed, with 16% degraded time instead of 0.9%. The runs of 600 robots at 30 ms and that one also had the
  [immediate second download](failover-overloads-dense-access-point.md).
- **Test:** `slow_radio_keeps_full_speed` and `slow_radio_keeps_full_speed_with_the_whole_fleet` in `testing/chaos/tests/scenarios/ml_dsa.rs`.
