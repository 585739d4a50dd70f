# A gateway with too little CPU time

## Problem

At twice its capacity a gateway should do 80% of its best useful work, and recover within 2 s. [Earlier policies](gateway-throughput.md#overload) were worse than none. There were four causes:

1. The retry of a renewal selects no fragments, and those policies dropped such syncs first.
2. A first-in, first-out queue answers only requests that robots have already repeated.
3. Admission took the gateway's queue for the radio's, whose shedding ends slowly.
4. With more threads than cores, the feeds starved. The certificate's age rose by a second each second, and the gateway refused every renewal.

## Policies

The fault `limit_gateways` runs the gateway's core in virtual time. Receiving costs 1.2 µs, sending 5, a lease 9 and another request 4. 400 robots then need 46 µs a robot-second.
Each row is seed 1 with 22 to 24 µs.

| Policy | No lease, % | Neighbours distrusted, % | Recovery, s |
|---|--:|--:|--:|
| One queue, which drops what is 1 s old | 22 | 83 | 2.6 |
| Priorities, oldest first, and the gateway's delay hidden from robots | 83 | 97 | 1.0 |
| Priorities, the delay visible, and [an integrator](../experiments/overload-controllers) that advises robots | 2.9 | 77 | 2.2 |
| The delay subtracted only from admission's samples | 57 | 95 | 7 to 8 |
| That, and newest first | 2.6 to 7.7 | 65 to 77 | 1.2 |
| No integrator: advice goes to whoever syncs during a backlog | 6.0 | 64 | 1.2 |
| **That, without ever advising to shed all proofs** | 0.8 | 14 | 1.2 |

Each change by itself, on the last two designs:

- Without any advice, 77% had no lease: a robot whose extra syncs are dropped sends ten a second.
- Shedding pushes gains nothing at twice the capacity. At 2.6 times it lowers the time without a lease from 30 to 19%.
- Advice to shed all proofs saves leases at three times (10 instead of 41%), but ends nearly all trust and recovers in 3 s. It also makes robots renew together.
- Serving answers before requests gained nothing.
- With a threshold of 25 ms instead of 50, a gateway at exactly its capacity degraded 28% of robot-time.

An authenticated "retry later" was not built. Sending is most of a request's cost, so it would cost five times as much as a drop.

## Starved feeds

`benchmarks/run gateway-overload` moves eight threads to one core, and stops them every 4 ms. Its limit now follows the CPU time used, because late wake-ups had given the gateway more.
So its figures do not compare with earlier ones. These are single runs with half a core:

| Change | No lease, % |
|---|--:|
| The backlog alone | 89 |
| The standard library's lock for the catalog, because `parking_lot` yields before it waits | 88 |
| Also collecting publications after a slow lock | 89 |
| **Also pausing all UDP threads together while the certificate is stale** | 36 |
| One thread, without and with that lock, the collection and a threshold of 150 ms for advice | 8.8; 1.7 |

The pause was not measured without the other two. Wrong guesses, on a smaller fleet: lowering the UDP threads' priority changed nothing, and charging feeds by CPU time added a
system call at which the thread was preempted.

## Left to do

Real processes recover in 3 s, probably because the whole core is barely enough and resuming robots cause another backlog. Beyond 2.5 times the capacity, or if contacts are announced so that there are no extra
syncs to shed, the dropped robots are random, and trust needs both robots of a pair. Serving whole access points would keep more pairs. More threads than cores remain costly: steering
datagrams to fewer sockets would fix that.
