# The sync at the gateway

## Problem

One mutex guarded all sessions, so four threads delivered 22,000 batches a second and one thread 37,000. Robots also had to agree on
one gateway, because a proof reached only the robots of the gateway that got it. The sync needs an inbox for each robot at every gateway.

All figures are from a shared machine with a load average of 50 to 170 on 32 cores. Those in virtual time do not depend on that.

## Session table

| Choice | Reason |
|---|---|
| A lock for each session, and a read lock on the maps | Only a hello takes the write lock, and it encapsulates before that. |
| Never two sessions at once | No lock order is needed. A sync unlocks its sender while it stores its proofs. |
| A heap of deadlines in each thread | Any thread can send to any robot, so the thread that sets a deadline also serves it. |
| One link for each peer, which a newer proof overwrites | A standby gateway holds a bounded inbox, and a flooding sender displaces nothing. |
| Lists lock one session at a time | With a fair lock, a hello behind a list of 30,000 reports would stop every thread. |

A session takes 1,048 bytes, 1,568 for its public key and ciphertext, 120 for each peer, and up to 2,048 for the grants that its robot
knows. That is 8.3 kB with 30 peers in a large site, against about 7 kB with ten before.

`benchmarks/run capacity --workload mixed --key-proofs --site-count 1 --core-count 2 --generator-count 2`, with 20 proofs in each sync:

| Robots | Cores, with the replicas | Renewal p99, ms |
|--:|---|---|
| 10,000 | 0.70 | 28 |
| 24,000 | 0.99 to 1.24 | 54, 98, 161, 312 |
| 30,000 | 1.27 in one run | 307; six later runs, at a higher load, lost renewals |

Five of those six averaged over 12 datagrams for each renewal instead of 5.7, so their robots downloaded whole leases, probably after a new chain.
Scaling beyond two threads was not measured.

**A cost.** A saturated core renews at 0.54 to 0.61 of a bare UDP server's rate, where it had 0.76. The reply now has a tag, and the table no longer
loads a batch's sessions into the cache beforehand. In the profile with proofs, cache misses on the recipient's lock, link and known grants take
about 30%. Prefetching those is the next step.

## Forwarding

Airtime in µs per robot-second, for 120 robots with 2 s of notice, in virtual time on seeds 11 to 13. No robot was degraded in any run.

| Gateways | Steady | One is killed | One withholds its copies |
|---|---|---|---|
| Forward | 1,238, 1,138, 1,107 | 1,284, 1,193, 1,165 | 1,296, 1,218, 1,167 |
| Cannot reach each other | 2,057, 1,582, 1,953 | 1,745, 1,590, 1,588 | |

| Option | Outcome |
|---|---|
| Robots name their gateways, and a majority counts | It needs no directory, but a robot could then choose where a gateway sends. Not built. |
| TLS between gateways | The robot's own tag already authenticates a copy, and one lost segment would delay all. Not built. |
| **The published addresses, over the robots' UDP port** | No new port or setting. `forwarding_addresses` replaces them behind NAT. |

A gateway cannot tell its own published address, so it sends there once in 5 s and recognizes the keyed hash that comes back.
A gateway that sees no sync of a robot pushes that robot's proofs as before the sync. So a partition needs no logic in the robot.

A filter that admits only rising sequences would drop sets that the radio has reordered. The filter keeps the eight highest instead. Copies have their own rate
limit, and are charged only once, so a lying gateway cannot spend a robot's budget.

All copies from one gateway reach one thread, because the kernel hashes the source address. That has not been a limit yet.

## Poses

- **Introductions** use a grid of 8 m cells in 256 shards. A test compares it with all pairs.
- **Alignment** needs instants on which the gateways agree. A phase in the forwarded datagram would let a lying gateway move another's robots, so each gateway
  takes the replicas' clock from the certificates with the least delay. Shifts follow the robot's timestamp, because arrival times have the radio's jitter.
- **The hold** ends when the last expected pose has arrived, and a later pose is pushed. A fixed hold would make every pose as old as the slowest.

## Recovery from a stall

50 ms after a stall, a gateway pushes the held version's chain values to the robots that it has refused. `field/stall` with one access point, in virtual time:

| Robots | `recovery_ms` without the push | With it |
|--:|---|---|
| 130 | 890, 810, 810 | 110, 110, 110 |
| 250 | 2,640, 3,360, 3,800 | 120, 130, 140 |

## Faults that the tests found

- A notice that had expired, but was still listed, suppressed the answer to a removed robot.
- `field/lost-uplink` slowed one robot. It had been reinstated while its primary said "not ready", and never asked the gateway again that had denied it.
  A lying gateway could have held it for ever. Syncs now take turns at the gateways that deny a robot.
