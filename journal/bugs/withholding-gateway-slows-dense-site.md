# A withholding gateway slows robots on a dense access point (K12, T2)

- **Status:** open
- **Found by:** the project's own measurements.
- **Symptom:** Four of seeds 1 to 12 exceed 0.01% degraded time before the burst, with up to 0.063%. The existing test has only seeds 1 to
  3, which pass.
- **Cause:** Not traced.
- **Fix:** Not attempted.
- **Test:** `withholding_gateway_slows_no_robot_on_many_seeds` in `testing/chaos/tests/scenarios/field_misses.rs`, expected to fail.
