# Robots that gather at one access point are sometimes slowed

- **Status:** fixed
- **Found by:** the project's own measurements.
- **Symptom:** Seeds 5004, 5017 and 5023 of `crowded-zone` had 1.0, 0.11 and 1.2% degraded time in the burst, against a target of 0.1%.
- **Cause:** A site change makes the crowd download a certificate while its new contacts need most of the channel. Renewals that had
  advanced for roaming gaps concentrated those downloads.
- **First fix:** Partial: [phases no longer move, and timeouts follow the queue](withholding-gateway-slows-dense-site.md). With three revocations
  around the gathering, the mean of 12 seeds went from 0.058% to 0.025%, which is within the noise. Eight revocations in 10 s need 94% of
  the channel, and degrade about 2%.
- **Failed attempt:** Without any margin for roaming gaps, 18 seeds with three revocations had at most 0.0007%. But `roaming` needs that margin.
- **Fix:** [The sync](../sync-exchange.md). Seeds 5004, 5017 and 5023 have no degraded time, also with eight revocations during the gathering.
- **Test:** `crowded_zone_keeps_full_speed_during_site_changes` in `testing/chaos/tests/scenarios/field.rs`.
