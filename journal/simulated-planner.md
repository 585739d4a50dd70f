# Making the simulator send what an agent sends

## Problem

The simulator counted about 21 frames per robot-second where real agents sent 38. It called the robot core directly,
with each neighbour's address, at the same instant on both robots, and ended a contact the moment its meeting ended. An
agent looks the address up at every gateway, learns of a neighbour at its planner's next call, and keeps the contact for
2 s more. The comparison with real agents had hidden this: it gave them the addresses and never called
`check_surroundings`.

The published "time slowed" also left out each contact's first 500 ms, in which the planner does get a speed limit.

## Options

| Option | Outcome |
|---|---|
| Imitate lookups and lingering in the simulator | Rejected unbuilt. A second copy is how the two came to differ. |
| Run the whole `Agent` for each robot | Rejected unbuilt. It builds a map of all verdicts after every datagram, and a fleet host runs 1,000 robots on two cores. |
| Share the part of the agent that causes traffic | Chosen: `ContactTracker`. Its `update_contacts` is 0.5% of a reference run's samples. |

The simulator still omits the download of zone names and gateway addresses, which happens at a start or a change.

Two ways to make neighbours notice each other apart were considered. A random offset for each meeting is what the design
model does. Sensing at the robot's own 10 Hz check is what a planner does, needs no extra timer, and lets the contacts
that begin in one cycle share a batch. The second was chosen.

## Metrics

Sampling `limited_percent` at the planner's own checks would charge each new contact a whole 100 ms: about 22% at 2.5
contacts a second, whatever the protocol. So the robot follows verdict events and deadlines between checks, and the time is
exact. A planner that only polls does see the larger figure, and the manual says so.

The same change made two older metrics stricter:

- The end of trust was the last trusting check, up to 100 ms early. It is now the moment at which the verdict changed.
- Distrust that began and ended between two checks now counts as degraded.

Server CPU had been divided by all renewals, of which a third were early ones in an incident.

A first version charged a revoked robot for its own slowdown until its next check made it ineligible: 0.07% conservative
time on a fast network. Eligibility is now read again when the lease is withdrawn.

## Results

The old peer protocol under the new planner, in virtual time with seed 1:

| Scenario, steady window | Frames per robot-second | Airtime, us | Limited, % | Degraded, % |
|---|--:|--:|--:|--:|
| `incident` | 66 | 7,850 | 18 | 0 |
| `lossy-radio` | 80 | 9,530 | 17 | 0.001 |
| `roaming` | 69 | 8,200 | 18 | 1.5 |
| `dense`, `crowded`, `slow-radio`, `cold-keys`, `stall`, `gateway-failure` | | Saturated | 100 | 100 |

I had expected 38 frames. The simulator gives 37 with the real agents' pool of 22 peers, where a lingering contact is often
met again; with the reference pool of 1,000 nearly every meeting needs lookups. Eleven field tests failed, so this change could
not precede the new protocol on the main branch.

100 real agents that call `check_surroundings` at 10 Hz, through a 50 Mbit/s token bucket, against the simulator:

| Protocol and phase | Real frames | Simulated | Real degraded, % | Simulated |
|---|--:|--:|--:|--:|
| New, steady | 7.8 | 8.2 | 0 | 0 |
| New, incident | 11.6 | 12.4 | 0 | 0.07, the error above |
| Old, steady, two runs | 82, 82 | 36, 38 | 100, 100 | 0.7, 2.7 |

The last row does not agree. These fleets boot without pair keys. The simulated one was just leaving that congestion, and the real
one never left it. I did not find the difference, so the old protocol's figures above are not validated against real agents;
where they were compared, the simulator flattered it.

## Tests that misled

| Fault | Repair |
|---|---|
| A test's override replaced a whole table, so `network.wan.loss_percent = 1` also dropped the `warehouse` preset. Three tests ran on loopback. | The harness uses the merge of `--set`. The report repeats the scenario, and each field test asserts it. It also asserts measured signs of the conditions: airtime for the capacity, a renewal median that needs wide-area delay, and the counts of checks and decisions. |
| Each field test had one seed. | Three. `QLEASE_FIELD_SEED_COUNT` runs more. |
| The latency tests needed 16 idle cores, so CI never ran them. | 13 of the 17 use virtual time. The other four act on connections and CPU time, and run alone. |
| An uplink's queue had no limit, so a datagram was late but never lost. | Packets that would wait over 250 ms are lost. A stream still has no congestion window: it keeps the queue full for as long as it has a backlog, which overstates the loss of datagrams. |
| `false_history` granted unlimited credit for the replica's own transfers. Its core rejected the oversized segments, so an emptied replica never recovered and never misbehaved. | It repeats each request in a second transfer that it ignores. The replica now recovers in 1.05 s, and `sign_stale_state` acts. |

## R9 and R12 in the checkers

A checker cannot see a key proof, but it knows when a robot was off or suspended. Both now fail if such a robot is trusted more
than 3 s into its outage. Notices cannot break a safety promise, so what is checked is their harm: a lease given up
without a decision that explains it.

The model of R9 keeps one recorded proof instead of a set, because the verifier handles each by itself. That leaves
42,588 states. The model of R12 needs no time at all, and has 490.
