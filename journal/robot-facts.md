# Facts in the state

## Problem

Clients searched the audit log for what the state lacked, in five separate walks: further revocations, lifted ones, added trust, former sites and
former labels. Two were truncated, and then gave [a false preview](bugs/ninth-revocation-cannot-be-lifted.md) and
[a pause in the wrong site](bugs/vda5050-long-history-ends-moved-pause.md). The VDA 5050 bridge had 761 lines that combined such reads.

## Design

One function, `RobotFacts::add_change`, defines the facts, and replicas store its result. A robot with one change has no row, so an import writes no more than before.

The state keeps 64 revocations of a robot. An unlimited table would let a responder add 400 kB to every replica's memory with each decision. Replicas accept the
lift of a revocation that they did not record, which is safe because a lift never makes a robot active.

## Robots from earlier rules

| Option | Why not |
|---|---|
| Replay the log at the activation | Applying a block would read the audit log, which a correct replica may lack. One lost entry would stop the cluster. |
| Replicas agree on backfill decisions | A second protocol beside the activation, which reads the log on the ledger's thread |
| An administrator submits the backfill | Answers are wrong until somebody does. |
| A local index on each replica | Needs its own storage and repair, and does nothing before the activation. |
| **The facts say what they omit, and the client replays that part with the same function.** | Chosen. It also answers rightly during the upgrade. |

The cost is that such a robot still needs the log. Pruning must keep those entries, or store the replayed facts first.

## The bridge's list

Polling a whole list would take about 3 Mbit/s for 500 revoked robots, since seven replicas send it. So the query returns only the site's robots that changed
after a sequence, and the client keeps a mirror. Each query still scans the fleet, 50,000 robots to a page; an index by sequence would remove that.

A first version looked for the successors of a retired robot in the log only if the retirement predated the activation. A test that activates the rules before each
step of one history showed a successor that was paused. One case remains: an active twin that left the site under earlier rules does not count as the successor
of a robot that had only its enrolment then. That pauses a vehicle too many.
