# A site that boots without pair keys is slow (K13)

- **Status:** open
- **Found by:** the project's own measurements.
- **Symptom:** `cold-boot` has 9% degraded time for 12 s on seeds 1 to 3. The test uses the target of `cold-keys`, 0.5%.
- **Cause:** Every contact needs a key exchange at once, and those share 18 Mbit/s. In a trace of seed 1, about 3,000 exchanges started in
  the first 4 s. Only 4% were repeated, so other timeouts would gain little.
- **Fix:** Not attempted.
- **Test:** `boot_without_pair_keys_keeps_full_speed` in `testing/chaos/tests/scenarios/field_misses.rs`, expected to fail.
