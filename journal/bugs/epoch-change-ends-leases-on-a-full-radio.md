# An epoch change ends leases on a tenth of the radio

- **Status:** partly fixed: open for a replacement
- **Found by:** the project's own measurements.
- **Symptom:** With 80 robots on 10% of a channel, robots lack a lease for up to 0.9 s on average after a key rotation, and for 13 s after a replacement.
- **Cause:** A rotation costs each robot two more exchanges, and a replacement 37 kB.
- **Partial fix:** [The preview of a rotation, and slower retries](../epoch-preview.md). Before them, the site never recovered.
  With large fragments a rotation ends no lease. A replacement downloads only the closings and the new keys, and ends them for 7.5 to 7.9 s on three seeds.
- **Test:** `replacement_on_a_tenth_of_the_radio_ends_no_lease` in `testing/chaos/tests/scenarios/stall_recovery.rs`, an expected failure.
