# Second reading of the feed, the planner's check and joining

**Problem.** Only their authors had checked these parts against the promises and the [threat model](../docs/threat-model.md).
This is a model's second reading, not an outside audit.

## Faults

| Fault | Evidence | Change |
|---|---|---|
| An older token or bundle file returned an agent to a closed epoch at its next start (R11). | `join` replaced epoch 1 with epoch 0. | `join` keeps the later bundle, and the agent also stores an installed one. |
| An edit under `[robot]` replaced the core, which lost the lease and the site version of R4. | The status had no site version after the edit. | The settings apply in place. |
| An upgraded replica that lost one record reopened its feeds. | The state loaded without it. | The activation writes the record, so absence is damage. |
| A docking server's command reached the drive before the ROS 2 adapter's correction. | Documented as a limit | The drive reads a topic that only the adapter publishes. Changing the default topics instead would have stopped existing robots. |
| The ROS 2 zone outlived its publisher, so a robot kept full speed in any later zone. | Reading | It becomes a missing input. A timeout would break latched publishers. |
| The adapter's diagnostics were `OK` with no neighbour checked. | Reading | `WARN` |
| A correct replica was suspended for its backlog. | At four versions a second: after a stall of 7 s, not of 5 s | It saves its unused budget, and the suspension's length resets. |

## Suspicions that were wrong

- **The overlap extends a revoked lease.** The receipt delay starts in the call that discards the replaced chains. A suspension,
  R7 and R8 discard them too, and a restart loses their seeds. A new schedule pauses or restarts the five correct replicas inside an overlap.
- **A frozen agent gives a late deadline.** With the observer's agent stopped just after a renewal, full speed beside a revoked robot
  ended 0.44, 0.93 and 1.92 s after the acknowledgement. Beside a stopped peer it ended after 3.0 s (R9).
- **A key rotation slows robots or closes lifts.** Across two rotations on loopback, 884 of 884 checks gave full speed, and as many challenges passed.
- **NAT rebinding looks like a cloned key.** 34 changes of port, each after a gap of 300 ms, and a restart gave no report. A clone behind the same NAT did.

The cells on zone names, join requests, the gateway directory and gateway keys were checked by reading, and have their authors' tests.

## Limits that remain

- Feed datagrams have a token but no authenticator, so an attacker on the path can spend a correct replica's budget. The same attacker
  can drop the feed, but the suspension outlasts the attack.
- A moved robot is slow from the end of its old lease until it has found its new site. Avoiding that needs two cores at once.
- After a crash of the zone's publisher, the zone applies until DDS's liveliness timeout.
