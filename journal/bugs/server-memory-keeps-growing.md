# Servers were still growing at the end of the longest run (K20)

- **Status:** not reproduced as a leak, and not refuted
- **Found by:** the project's own measurements ([flat memory](../flat-memory.md)).
- **Attempt:** Two runs of 2bd63fb with real processes, pauses, kills and key rotations. Neither had a violation. The figures are the mean
  resident MiB of the largest process, over two minutes in the first run and one in the second.

  | Run | Replica | Gateway |
  |---|---|---|
  | 34 minutes, 100 robots, 6,038 decisions, 108 faults | 34.9 at minute 10, 38.1 at the end | 18.3, then 19.2 |
  | 14 minutes, 1,500 robots, 84,000 decisions, 124 faults | Rose to 79.0, fell to 47.8, rose to 80.9, fell to 49.9 | 28.5 at minute 2, 30.8 at the end |

- **Result:** The first run grows to its end, like the recorded one. With more decisions, a replica releases nearly all of its growth about
  every 40,000 decisions; what it releases was not traced. The 2 MiB between the two cycles are unexplained. A gateway gained at most 0.4 kB a minute for each
  robot, which is about what its contact histories take until they are full after 73 minutes.
- **Test:** None that fails. A bound would take hours to show. `fleet_recovers_from_a_3_s_and_a_60_s_stall_with_bounded_memory` limits
  the growth during a stall.
