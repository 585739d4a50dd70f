# Servers were still growing at the end of the longest run

- **Status:** refuted as a leak from time, decisions or connections. One small leak is fixed. Each key rotation costs memory by design.
- **Found by:** the project's own measurements ([flat memory](../flat-memory.md)).
- **Failed attempt:** Two runs of 34 and 14 minutes measured resident memory. That cannot tell a leak from a cache that is filling.
- **Run:** Real processes of 99b1cc2 ran for 35 minutes with jemalloc's heap profiler in place of mimalloc. They had about 7,000 decisions,
  8,000 client commands, 490 agents that were enrolled and retired, 100 restarts of a gateway, 34 of a replica, and 34 stalls. Keys rotated
  70 times until minute 25. The table has allocated MiB, which include the profiler's padding of sampled objects.

  | Minute | 2 | 10 | 18 | 26 | 30 | 34 |
  |---|--:|--:|--:|--:|--:|--:|
  | Replica | 7.6 | 13.0 | 16.2 | 19.1 | 19.0 | 19.2 |
  | Gateway with the agents | 4.6 | 6.2 | 8.2 | 9.2 | 9.0 | 9.3 |
  | Gateway of the other site | 2.6 | 3.4 | 4.2 | 5.0 | 5.0 | 5.0 |

  The unchanged programs had the same load for 37 minutes. They ended near 33 and 15 MiB of anonymous resident memory, and gained no descriptors.
- **Cause:** The profiles, and a reading of the servers' collections, give these parts:

  | What grows | Limit |
  |---|---|
  | Epoch changes: 85 kB in a replica and 31 kB in a gateway for each rotation | None, because a robot may return from any epoch (R11). Weekly rotations take 44 MB in ten years. |
  | Registry, with retired robots | The registry's limits |
  | Page cache, write buffer and the search index's open rows | 4 MiB, 128 commits and 60 KiB |
  | Contact histories | 52 KiB a robot, for 8 hours after its last report |
  | Sessions of removed robots | A sweep every 10 minutes |
  | A gateway's headers and deletions | 1,024 and 16,384 |
  | A replica's quota and queue state of each operator key, by reading | None. It is a few small map entries for each key that an administrator has added since the start. |
  | A gateway's discovery budget of each robot ID that ever had a session | **There was none.** |
- **Fix:** A gateway evicts a discovery budget that has been full for 10 minutes. That lifts no limit.
- **Tests:** `departed_robots_are_evicted_and_an_exhausted_budget_is_kept` in `responder/discovery_budgets.rs` fails without the fix.
  `testing/dst/tests/memory.rs` counts the cores' live heap bytes in virtual time, without the runtime or the database. It fails if a replica
  keeps closed feeds. With 1,040 and 2,000 decisions, the replica had 409 and 348 kB, and the gateway 268 and 275.
