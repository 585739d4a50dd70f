# A small site rarely needs 1.5 s to recover from a stall

- **Status:** open
- **Found by:** the project's own measurements.
- **Symptom:** In `stall-among-decisions`, one site of 120 robots takes 1,500 ms on seed 312. The other 203 sites of 17 fresh seeds take at most 480.
- **Cause:** Unknown. Its robots had their pushes within 100 ms, so a later lapse probably counts, and two robots are over 1% of that site.
- **In real time it is common, and a regression.** The reference workload on `lan` with a 3 s stall ran alternately on eight cores, with seeds 9203, 9202 and 9203.
  Recovery took 170, 180 and 380 ms at `257bec42`, and 1,810, 1,930 and 1,790 at `3ea3db95`. In the last run all robots were at full speed after 0.2 s. From 0.6 to 1.7 s, up to 4% then
  distrusted a neighbour. Virtual time gives 10 ms on those seeds. The suspect is the [pacing of the backlog](../fault-backlog.md), which delays extra syncs after a stall.
  That is unconfirmed, as is a common cause with seed 312. It may also explain part of the late recoveries with 1,000,000 robots.
- **Related:** Seed 11 took 520 ms for a while. Its site waits 220 ms for an overdue revocation's block (R8), jitter widens the spread to 250 ms, and a lost request costs 150 ms more.
  It takes 490 since the spread overlaps the backlog's delay. None of these attempts was kept, and each includes the previous:

  | Attempt | Seed 11, ms | Seed 312 |
  |---|--:|--:|
  | The first retry follows after 100 ms instead of 150 | 520 | 1,490 |
  | The queueing delay adds half as much to the spread | 510 | |
  | It adds nothing | 620 | |

- **Fix:** None.
- **Test:** `every_small_site_recovers_from_a_stall_within_500_ms` is an expected failure.
