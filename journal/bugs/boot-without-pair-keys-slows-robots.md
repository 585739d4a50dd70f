# A site that boots without pair keys is slow

- **Status:** partly fixed
- **Found by:** the project's own measurements.
- **Symptom:** `cold-boot` has 9% degraded time for 12 s on seeds 1 to 3. The test uses the target of `cold-keys`, 0.5%.
- **Cause:** Every contact needs a key exchange at once, and those share 18 Mbit/s. In a trace of seed 1, about 3,000 exchanges started in
  the first 4 s. Only 4% were repeated, so other timeouts would gain little.
- **Fix:** FN-DSA-512 became the default, which leaves 0.1 to 1.0% on seeds 31 to 40. That meets the target of 5% for a boot, but not always 0.5%. With ML-DSA alone the cause remains:
  quorum time, leases and sessions take the channel's first 1.3 s, and key exchanges fill about 90% of the next 2 s. Robots
  count from 2.5 s, so no order or pace meets the target. That needs an exchange of less than 4.7 kB or smaller certificates.
- **Failed attempts:** Means of seeds 1 to 3, against 9.3%:

  | Attempt | Degraded, % |
  |---|--:|
  | The second gateway's session 4 s later | 9.0 |
  | Key exchanges at twice the pace, and at half | 9.3, 13.4 |
  | A renewal timeout of six round trips | 9.4 |
  | A second download after 12 round trips | 9.0 |
  | The later session, twice the pace and the longer timeout | 8.6 |

- **Test:** `site_that_boots_without_pair_keys_is_rarely_degraded` in `testing/chaos/tests/scenarios/field.rs` asserts 5%.
  `boot_without_pair_keys_keeps_full_speed` in `field_misses.rs` asserts 0.5%, and is expected to fail.
