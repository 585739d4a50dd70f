# Combined faults on real processes

A model that had written none of the recovery, failover, contact or feed code, apart from the [downloads after a stall](stall-downloads.md), tried to break them together.
`testing/system/test_combined_faults.py` has the cases, each with two Byzantine replicas and four real agents. None found a wrong answer or a lasting slowdown.
The times are from one or two runs, on a machine with a load of 75 on 32 cores.

| Case | Full speed after the last fault, s |
|---|--:|
| A gateway dies in a stall, with a revocation waiting | 0.15 |
| Both gateways and two agents restart in a stall | 0.46, 2.1 |
| A gateway is paused through an import of 10,000 robots, two key rotations and a pruning, and the other then dies | Within the 3 s that the test waits |
| Both gateways are paused through a rotation, and resume while the correct replicas are down | 0.36, 0.41 |
| The only gateway restarts behind 1 Mbit/s after that import, and a rotation and a stall follow | 7.7 |
| A grant ends in a stall; it is extended during a failover | 0.05; 0.96, 1.2 |
| One gateway's disk is lost after a stall and a rotation, and the other restarts without any robot | Contacts are right after 0.2 |

Blocked disks and fleets of more than four robots were not part of it.
