# The stall test fails on shared cores

- **Status:** avoided in CI; the mechanism is inferred
- **Found by:** CI, also before 0.3.0.
- **Symptom:** Recovery took 5,820 ms against a limit of 4,000, beside two other scenarios and several builds. The load generator was 246 ms late at p99.
- **Cause:** Lack of processor time. Six runs beside the regression scripts gave these figures, and four on idle cores 920 to 950 ms at an earlier commit.

  | Generator lag p99, ms | 35 | 51 | 57 | 70 | 90 | 111 |
  |---|--:|--:|--:|--:|--:|--:|
  | Recovery, ms | 1,130 | 1,220 | 1,190 | 1,450 | 3,690 | 7,520 |

  At a tenth of the fleet, one robot is over 1% of a small site, and each brief relapse within 3 s extends the recovery. No failing run was traced, so a
  [late recovery of the product](late-recovery-after-stall.md) is not ruled out.
- **Fix:** CI runs the test alone on its cores, after the other scenarios. Its limit, workload and seed are unchanged.
- **Cost:** About a minute of CI.
- **Test:** `fleet_recovers_from_a_3_s_and_a_60_s_stall_with_bounded_memory`.
