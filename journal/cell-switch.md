# A robot follows its move between cells

## Problem

An agent trusts one cluster's bundle, and only `join` replaced it. A robot can be off for several moves and epochs, and then reach only its last building.

## Options

| Option | Result |
|---|---|
| The robot trusts every registered cell. | Rejected. One compromised cell could take every robot of the fleet. |
| The source's gateways serve a certificate. | Rejected. The robot may never reach them again. |
| A certificate for each robot | Rejected. Seven post-quantum signatures for each robot make a split cost gigabytes. |
| A certificate for a batch, stored in the target | Chosen. The client carries it, as it does the move. |

## Design

The source registers the target's bundle with the approval threshold, so a site operator cannot send robots to a cluster of their own. Its replicas sign a
list of departures with that bundle's hash. The target stores the robot's *itinerary*: the last departure from each cell that it has been in. Its gateways serve that.

| Question | Answer |
|---|---|
| Several moves | The agent starts at its own cell's last departure, and follows from there. Keeping the first departures fails after a return. |
| Epoch changes meanwhile | Identity keys sign, so a rotation changes nothing. All seven signatures are kept, and the epoch changes up to the last replacement. |
| Which bundle verifies? | That of the robot's last lease. With the newest one, replacements after the departure would void the certificate. |
| A replay after a move back | A departure must be newer than the robot's last grant in that cell. |
| A crash | The new cell's record is written first, and then one file that names the cell. |
| When does it switch? | Only without a lease, and after it has fetched one for its own key from the target. |

The first design compared a departure only with the last grant. Writing `spec/src/switch.rs` showed that a valid certificate from B to A and an old one from A
to C then capture a robot that has no grant of its new stay in A. Each departure now names the target's version, and the next must be newer. Five mutants cover these rules.

A split is a move of all robots of a site, to a site of the same name. The agent asks again sooner when its own gateway answers for another cluster.

## Measurements

These are single runs on a loaded machine, by `test_cell_moves.py`, `test_cell_split.py` and `.ci/check-split-playbook`.

| Case | Result |
|---|---|
| A running robot | A lease within 1.5 s after `robot move` ends |
| Off for two moves and three replacements | A lease 5.6 s after its start, of which 4 s precede any search |
| A split with 6 agents and 600 idle robots | Slow for 4.5 to 6.7 s, and no slowdown in the other site |
| The same with one gateway, 3 agents and 1,000 idle robots, and no pause between its restart and the move | Slow for 4.3 to 5.2 s |
| A split by the playbook, with one agent | Slow for 2.1 s |

## Limits

- A robot that was off since before the registration finds its cell only through a configured address or its former gateways.
- A robot that was off while five identity keys of its cell were stolen accepts their certificate, as it would their leases.
- The target keeps 64 MiB of documents, and drops the oldest. A robot whose itinerary is gone needs `join`.
