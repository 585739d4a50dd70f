# A site recovers late from a stall

- **Status:** refuted for one site in virtual time. The original run cannot be repeated on one machine.
- **Found by:** the project's own measurements, with 1,984 gateways ([stall at scale](../stall-at-scale.md)).
- **Symptom:** One site took 3.3 s instead of 1.5 to recover from a 3 s stall, although it lost no more robot-time than the median site.
  With 1,000,000 robots, 14 of 992 sites missed P5 in a burst. That page has the causes and changes for those, which were not run again at that size.
- **First attempt:** 66 runs with revocations just before the stall, six of them with real processes, recovered in 840 to 1,190 ms.
- **Runs:** That site in virtual time: 138 robots, three neighbours, `warehouse`, two Byzantine replicas and a 3 s pause of all replicas.

  | Variation | Seeds | Over 1.5 s | Longest, ms |
  |---|--:|--:|--:|
  | None | 799 | 0 | 1,280 |
  | Release 0.3.0 | 199 | 0 | 1,220 |
  | 1% loss between servers, 3% on the uplink, or 2 Mbit/s | 217 | 0 | 1,280 |
  | 200 decisions a minute, ten neighbours, cold pair keys, or a 3.6 s pause | 256 | 0 | 1,080 |
  | Quorum time every 5 s | 59 | 0 | 1,400 |
  | 5% radio loss in bursts of four frames | 199 | 39 | 6,640 |
  | The same **with a pause of only 10 ms** | 199 | 29 | 7,950 |

- **Cause:** Only radio loss gives such figures, and it gives them without a stall too. `recovery_ms` includes every lapse that starts within 3 s of
  the previous one, and two robots are over 1% of this site. The original run recorded no packets, so it is an inference that it had such a lapse.
  It fits the site's ordinary loss of robot-time.
- **Fix:** None. The metric is unchanged.
- **Test:** `small_site_recovers_from_a_stall_within_1500_ms` in `testing/chaos/tests/scenarios/field.rs`.
