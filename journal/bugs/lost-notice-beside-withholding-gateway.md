# One lost notice delays distrust while the other gateway withholds

- **Status:** open
- **Found by:** the project's own measurements.
- **Symptom:** A gateway starts to withhold notices during 120 revocations. Distrust follows a submission within 670 to 725 ms at p99 on seven of seeds 1 to 8,
  and within 1,458 ms on seed 5, against a target of 800. A gateway's death gave 922 ms on one of five seeds. P3 holds.
- **Cause:** Probably this, from the frames of that run: the backup gateway pushes a notice once. It repeats it only after some holder has left the other gateway. If that push is
  lost and no holder leaves within 660 ms, the robot trusts its peer until its next renewal.
- **Fix:** Checking six times instead of once took seed 2 from 1,106 to 684 ms. A second push from the backup would cost about 50 µs a second in every incident.
- **Test:** `gateway_that_fails_during_an_incident_delays_distrust_by_at_most_800_ms` passes on its three seeds.
