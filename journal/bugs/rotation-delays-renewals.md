# A key rotation delays renewals on a thin uplink (K10)

- **Status:** open
- **Found by:** the project's own measurements.
- **Symptom:** With real processes, 200 robots, two Byzantine replicas and a rotation about every 8 s, the renewal p99 was 498 to 590 ms in
  seven runs at 2 Mbit/s, and no robot slowed. At 1.67 Mbit/s with a 50 ms queue, loss and gateway restarts it was 684 to 1,073 ms, and
  leases lapsed four times in one of three runs. The recorded 3 to 29% of slowed robots did not recur at this size.
- **Cause:** No lease advances until each gateway has the epoch change and five new attestations, which take 600 ms at 2 Mbit/s.
- **Fix:** Not attempted. The new epoch's attestations would have to arrive before the old one closes, which R11 does not allow.
- **Test:** `key_rotations_keep_the_renewal_budget_on_a_thin_uplink` in `testing/chaos/tests/scenarios/field_misses.rs`, expected to fail.
