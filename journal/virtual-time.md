# Field scenarios in virtual time

## Problem

A field scenario took about a minute on five idle cores, and a busy machine changed its result. So CI could not
assert degraded time, and a sweep of one parameter occupied the machine.

## Options

Only the chosen design was built.

| Option | Outcome |
|---|---|
| Grow the deterministic simulation's five robots | It has no radio, contact model or metrics, so all three would exist twice. |
| Tokio's paused clock | Its `test-util` feature would be unified into the product, and the fleet's threads do not use Tokio. |
| A stub authority that signs on schedule | Cheapest, but the rate of site versions decides the radio load of a burst, and consensus sets that rate. |
| The fleet's own iteration, with real replica and gateway cores | Chosen. Time advances by `fleet.iteration_ms`, so each hop gets the same added delay as in real time. |

A run of 600 robots takes 12 s on one core with a development build.

## Agreement with real time

Degraded time in percent for seeds 1 and 2, with the radio protocol of release 0.1.0. The real-time figures were
measured earlier, at commit 4a2836b.

| Scenario | Steady, real | Virtual | Burst, real | Virtual |
|---|--:|--:|--:|--:|
| `dense` | 64, 48 | 65, 48 | 99, 99 | 99, 99 |
| `slow-radio` | 22, 30 | 33, 30 | 67, 79 | 64, 79 |
| `crowded` | 24, 0 | 28, 0 | 57, 52 | 61, 52 |
| `roaming` | 3.1, 2.9 | 2.8, 3.1 | 2.1, 1.9 | 2.1, 2.3 |
| `lossy-radio` | 1.3, 1.4 | 1.2, 1.3 | 0.72, 1.1 | 0.78, 1.0 |
| `zone-closure` | | | 9 to 16 | 15, 16 |
| `cold-keys` | 52, 69 | 67, 62 | | |
| `stall` | | | 97, 97 | 95, 95 |
| `thin-uplink` | 54, 53 | 53, 54 | 100, 100 | 100, 100 |
| `intercontinental`, p99 in ms | 313, 408 | 406, 410 | 340, 467 | 399, 459 |

## Useful airtime

Counting the frames that a core accepts would let the product judge itself: a retransmitted challenge is accepted
too. The overload test counts outcomes instead. Two runs on a free channel, without early work, give the airtime that
renewals and neighbours need. The channel is then cut to half of the sum. Each of the two demands is credited in the
share in which it was served, and the total is divided by the capacity. Idle time therefore counts as waste, and the
overload stays at twice the capacity when the protocol becomes cheaper.

Traffic without early work is likewise measured with `use_spare_airtime = false`, and not by the class of each
datagram. An early key proof replaces one that would have come due, so the remaining classes would look too cheap.

## What the metrics hid

- `recovery_ms` counted only conservative mode. It now counts distrust, and relapses within a lease duration.
- A flood used no airtime.
- Every pair had a cached key. Loading whole caches at boot would take 170 bytes for each pair, 17 GB for a site of
  10,000. Each pair instead draws its position in the least-recently-used order, and gets its key only while that
  position is within the cache.

`limit_radio` first parsed and did nothing. A test that recomputes airtime from frames and bytes found that.
