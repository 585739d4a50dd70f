# A short router queue makes renewals miss P5 (K9)

- **Status:** open
- **Found by:** the project's own measurements.
- **Symptom:** In `thin-uplink` on seeds 1 to 6, the renewal p99 exceeded 300 ms on three with a queue of 50 ms (up to 494 ms), and on all
  with 25 ms (up to 1,761 ms).
- **Cause:** Replicas send attestations and signed time at the same moment. The queue drops consecutive fragments, which parity cannot
  restore.
- **Fix:** Faster repairs and pacing were tried, and were not enough ([feed repair](../feed-repair.md), [fragment
  retry](../fragment-retry.md)).
- **Test:** `uplink_queue_of_50_ms_keeps_the_renewal_budget` and `uplink_queue_of_25_ms_keeps_the_renewal_budget` in
  `testing/chaos/tests/scenarios/field_misses.rs`, expected to fail.
