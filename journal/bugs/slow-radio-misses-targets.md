# A radio of 6 Mbit/s misses P5 with the default suite (K13, T2)

- **Status:** open
- **Found by:** the project's own measurements.
- **Symptom:** With the whole fleet, seeds 4803 and 5001 have a renewal p99 of 379 and 315 ms. With 120 robots, four of six seeds exceed
  0.01% degraded time. Its test was ignored, so CI never ran it.
- **Cause:** ML-DSA certificates leave the channel too little headroom. FN-DSA-512 meets the targets.
- **Fix:** Not attempted. FN-DSA cannot be the default before its standard is final.
- **Test:** `slow_radio_keeps_full_speed` and `slow_radio_keeps_the_renewal_budget_with_the_whole_fleet` in
  `testing/chaos/tests/scenarios/field_misses.rs`, expected to fail.
