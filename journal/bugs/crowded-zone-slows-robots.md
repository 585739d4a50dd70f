# Robots that gather at one access point are sometimes slowed (K13, T2)

- **Status:** open
- **Found by:** the project's own measurements.
- **Symptom:** Seeds 5004, 5017 and 5023 of `crowded-zone` had 1.0, 0.11 and 1.2% degraded time in the burst, against a target of 0.1%.
- **Cause:** A site change makes the crowd download a certificate while its new contacts need most of the channel. Renewals that had
  advanced for roaming gaps concentrated those downloads.
- **Fix:** Partial: [phases no longer move, and timeouts follow the queue](withholding-gateway-slows-dense-site.md). With three revocations
  around the gathering, the mean of 12 seeds went from 0.058% to 0.025%, which is within the noise. Eight revocations in 10 s need 94% of
  the channel, and degrade about 2%.
- **Failed attempt:** Without any margin for roaming gaps, 18 seeds with three revocations had at most 0.0007%. But `roaming` needs that margin.
- **Test:** `crowded_zone_keeps_full_speed_on_many_seeds` in `testing/chaos/tests/scenarios/field_misses.rs`, and
  `crowded_zone_keeps_full_speed_during_site_changes` with those eight revocations. Both are expected to fail. Seed 5023 of the first
  degrades about 5% of the burst, which is more than before the partial fix.
