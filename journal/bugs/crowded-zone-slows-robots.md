# Robots that gather at one access point are sometimes slowed (K13, T2)

- **Status:** open
- **Found by:** the project's own measurements.
- **Symptom:** Seeds 5004, 5017 and 5023 of `crowded-zone` have 1.0, 0.11 and 1.2% degraded time in the burst, against a target of 0.1%. No
  test had them.
- **Cause:** Not traced.
- **Fix:** Not attempted.
- **Test:** `crowded_zone_keeps_full_speed_on_many_seeds` in `testing/chaos/tests/scenarios/field_misses.rs`, expected to fail.
