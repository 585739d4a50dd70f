# One lost notice delays distrust while the other gateway withholds

- **Status:** open
- **Found by:** the project's own measurements.
- **Symptom:** A gateway dies or starts to withhold notices during 120 revocations. Distrust follows a submission within 320 to 560 ms at p99 on seeds 1 to 3,
  and within 870 to 940 ms on seed 5, against a target of 800. P3 holds.
- **Cause:** Probably this, from the frames of that run: the backup gateway pushes a notice once. It repeats it only after some holder has left the other gateway. If that push is
  lost and no holder leaves within 660 ms, the robot trusts its peer until its next renewal.
- **Fix:** Checking six times instead of once took seed 2 from 1,106 to 684 ms. A robot also waited for the revocation's block, which
  gave 640 to 725 ms and sometimes over 800. It now demands a new proof within 150 ms, and leaves a primary that delivers neither that nor the notice.
  A second push from the backup would cost about 50 µs a second in every incident.
- **Test:** `gateway_that_fails_during_an_incident_delays_distrust_by_at_most_800_ms` passes on its three seeds.
