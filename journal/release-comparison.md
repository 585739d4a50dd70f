# Comparison with the first release

Commits `4a2836b` and `0f9ce18` ran alternately, three times each, on an otherwise idle 32-core AMD EPYC virtual machine.
Cells list seeds 701, 702 and 703, on which nothing was tuned. No run had a violation, and the load generator was at most 0.74%
late. Each commit used its own simulator. `6a42b68` was not run again; [baseline.md](baseline.md) has its figures.

## What improved

| Degraded time, % | `4a2836b` | `0f9ce18` |
|---|--:|--:|
| `dense`, steady | 54, 87, 78 | 0.0058, 3.9, 0.092 |
| `dense`, burst | 99, 95, 99 | 0.022, 0.061, 0.012 |
| `slow-radio`, steady | 47, 48, 35 | 0.0042, 0.0097, 0.031 |
| `slow-radio`, burst | 75, 74, 70 | 0, 0, 0.018 |
| `crowded`, steady | 30, 0.06, 28 | 0, 0, 0 |
| `crowded`, burst | 54, 54, 62 | 0, 0, 0.0022 |
| `roaming`, steady | 2.9, 2.8, 2.9 | 0.59, 0.78, 0.82 |
| `lossy-radio`, steady | 1.1, 1.4, 1.5 | 0.011, 0.013, 0.0028 |
| `zone-closure` | 16, 15, 17 | 0, 0, 0 |
| `cold-keys` | 70, 67, 64 | 0.098, 0.087, 0.11 |
| `stall` | 97, 96, 97 | 0, 0, 0 |
| `thin-uplink`, steady | 52, 56, 52 | 0, 0, 0 |
| `thin-uplink`, burst | 100, 100, 100 | 0, 0, 0 |
| Reference workload | 0.0008, 0.0008, 0.0012 | 0, 0, 0 |

| Figure | `4a2836b` | `0f9ce18` |
|---|--:|--:|
| `intercontinental` p99, steady, ms | 451, 371, 395 | 167, 172, 169 |
| The same in the burst | 362, 319, 504 | 188, 190, 178 |
| Reference p99, ms | 89, 90, 91 | 88, 87, 88 |
| The same in the burst | 118, 119, 119 | 104, 101, 102 |

## What it cost

The reference workload, with two Byzantine replicas except in the stall.

| Figure | `4a2836b` | `0f9ce18` | `0f9ce18` without early work |
|---|--:|--:|--:|
| Radio, kB/s | 4.18, 4.19, 4.16 | 5.15, 5.15, 5.06 | 4.26, 4.23, 4.13 |
| The same in the burst | 10.4, 10.1, 10.1 | 17.3, 16.6, 16.9 | 9.1, 9.0, 8.9 |
| Robot CPU, µs/s | 111, 114, 101 | 183, 196, 191 | 156, 160, 156 |
| Contact to trust p99, ms | 72, 73, 72 | 139, 140, 139 | 140, 139, 139 |
| The same in the burst | 78, 79, 76 | 152, 153, 150 | 146, 150, 148 |
| The same on `lan` | 34, 34, 33 | 154, 154, 154 | |
| Longest trust after a submission, steady, ms | 280; 241; 249 | 266; 1,199; 768 | 2,067; 2,100; 2,085 |
| Its p99 in the burst | 2,900; 2,933; 2,884 | 2,998; 3,047; 3,031 | 3,015; 3,031; 3,080 |
| Burst acknowledgement p99, ms | 934; 938; 934 | 1,130; 1,130; 1,130 | 1,122; 1,122; 1,122 |
| The same on `lan` | 807, 811, 807 | 983, 991, 991 | |
| Recovery from a 3 s stall, ms | 480, 400, 460 | 920, 950, 920 | |
| Degraded time of that 14 s run, % | 4.1, 4.0, 3.9 | 5.7, 5.7, 5.5 | |
| Renewal p99 of that run, ms | 1,909; 1,909; 1,917 | Infinite | |

The recovery times are not comparable, because the newer one also waits for trust in neighbours. The degraded time shows that
recovery on a free channel did get slower. We isolated none of these causes beyond the last column.

## Gateway

| Figure | `4a2836b` | `78c4f68` |
|---|--:|--:|
| One core, unchanged site, thousand renewals/s in nine rounds | 111 to 133 | 99 to 112 |
| The same, changing site | 24 to 33 | 26 to 43 |
| Cores of each of two gateways with 10,000 robots | 0.26 to 0.29 | 0.23 to 0.27 |
| Peak memory of each, MiB | 29 to 31 | 46 to 48 |
| Runs of three that served 400,000 robots on seven cores | 1 | 1 |

These runs alternated too, but the host withheld 25 to 175 core-seconds from each, and the generator of the 10,000 robots was 4 to
25% late. They support only the comparison: sessions cost about 15% for an unchanged site, before the gateway prefetched them.
[The manual's figures](../docs/performance/gateway.md) are from quiet hosts. The ratio to the bare server came out as 35,000,
because the bare server read the request ID at an outdated offset; `338364d` corrects it.

## New seeds changed the verdict

On seeds 1 to 3, the earlier commit `0d3c73a` met every target of `dense`, with at most 0.004% degraded time. It missed `stall`
three times (1.1, 2.7, 1.3%), and `slow-radio` and `roaming` twice each. The changes after it fixed `stall`, and we expected `dense` to
stay met. It missed on two of three new seeds. We do not know whether the seeds or those changes are the cause: running both
commits on seed 702 would tell.

The time from a submission to distrust went unnoticed in the same way. Steady runs of 30 s at `338364d` gave at most 266 ms, and only the
case with 25 revocations showed the miss in every run.

## Version 0.3.0

Three commits ran `qlease sim run` on `scenarios/incident.toml` with `network = "warehouse"` and `duration_s = 35`, alternately, on one idle
eight-core AMD EPYC virtual machine. Cells list seeds 801, 802 and 803. No run had a violation. `6a42b68` first failed to start on seed 801
because a port was in use, so that run came last. Each commit used its own simulator, and **the older two omit some of a real agent's
traffic**, which favours them.

| Figure | `6a42b68` | `5bb1a37` | `36be123` |
|---|--:|--:|--:|
| Submission to distrust p99, ms | 2,834; 2,851; 2,802 | 2,966; 3,015; 3,015 | 451, 424, 442 |
| Frames per robot-second | 24.7, 24.7, 24.9 | 39.4, 39.8, 39.6 | 10.4, 10.6, 10.6 |
| Airtime, µs per robot-second | Not reported | 4,911; 4,994; 4,946 | 1,900; 1,966; 1,940 |
| Radio, kB/s | 9.47, 9.55, 9.47 | 6.07, 6.38, 6.19 | 5.38, 5.64, 5.51 |
| The same at the incident's site, during it | 9.3, 9.9, 9.2 | 14.2, 15.0, 13.4 | 8.4, 8.7, 8.2 |
| Degraded time, % | 0.0005, 0.0004, 0.0009 | 0, 0, 0 | 0, 0, 0 |
| Worst site's renewal p99, ms | 113, 113, 113 | 79, 79, 87 | 83, 84, 88 |
| The same in the incident | 114, 114, 113 | 87, 88, 98 | 89, 90, 95 |
| Contact to trust p99, ms | 74, 73, 74 | 146, 144, 150 | 95, 95, 100 |
| Acknowledgement p99, ms | 893, 885, 881 | 1,106; 1,090; 1,139 | 1,116; 1,114; 1,130 |
| Robot CPU, µs/s | 242, 236, 221 | 282, 216, 277 | 258, 251, 292 |
| Server CPU, µs per renewal | 545, 513, 477 | 271, 196, 282 | 748, 704, 908 |

Distrust is almost seven times as fast as in `5bb1a37`, with 39% of the airtime. Server CPU for each renewal has tripled. It now includes
the forwarding of key proofs, whose share we did not isolate.

## Version 0.3.0 at `1aba166`

The same scenario and settings ran on an idle 32-core AMD EPYC virtual machine, so CPU times are not comparable with the table above.
Each older commit alternated with `1aba166` on a fresh machine, without warm-up. Cells list the new seeds 4801, 4802 and 4803.
No run had a violation, and no generator fell behind. Each commit again used its own simulator.

| Figure | `6a42b68` | `1aba166`, same machine | `5bb1a37` | `1aba166`, same machine |
|---|--:|--:|--:|--:|
| Submission to distrust p99, ms | 2,802; 2,769; 2,851 | 367, 381, 375 | 3,080; 3,031; 3,015 | 375, 381, 354 |
| Its maximum, ms | 2,897; 2,853; 2,904 | 402, 408, 387 | 3,109; 3,075; 3,101 | 400, 572, 396 |
| Frames per robot-second | 24.8, 25.0, 24.9 | 10.6, 11.0, 11.2 | 39.4, 39.8, 40.0 | 10.7, 11.0, 11.1 |
| Airtime, µs per robot-second | Not reported | 1,928; 2,030; 2,097 | 4,889; 5,009; 5,055 | 1,937; 2,036; 2,075 |
| Radio, kB/s | 9.48, 9.59, 9.47 | 5.40, 5.85, 6.10 | 5.93, 6.43, 6.62 | 5.41, 5.87, 6.02 |
| The same at the incident's site, during it | 9.7, 9.5, 9.2 | 8.8, 8.9, 8.7 | 14.3, 14.3, 14.0 | 8.8, 8.8, 8.8 |
| Degraded time, % | 0, 0.0021, 0.0004 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Speed-limited time, % | Not reported | 2.9, 3.0, 2.9 | Not reported | 3.0, 3.0, 2.9 |
| Worst site's renewal p99, ms | 113, 114, 112 | 73, 75, 76 | 78, 79, 82 | 74, 75, 76 |
| The same in the incident | 113, 112, 111 | 79, 79, 78 | 84, 84, 88 | 79, 79, 78 |
| Contact to trust p99, ms | 73, 74, 73 | 98, 98, 100 | 144, 144, 144 | 99, 98, 99 |
| Acknowledgement p99, ms | 872, 885, 872 | 1,049; 1,057; 1,051 | 1,087; 1,085; 1,086 | 1,065; 1,057; 1,049 |
| Robot CPU, µs/s | 179, 242, 204 | 206, 256, 233 | 217, 227, 210 | 205, 203, 204 |
| Server CPU, µs per renewal | 401, 537, 453 | 660, 870, 764 | 226, 226, 210 | 674, 638, 613 |
| CPU of all gateways, cores | 0.38, 0.51, 0.43 | 1.08, 1.45, 1.27 | 0.51, 0.51, 0.48 | 1.10, 1.05, 1.02 |

Distrust is eight times as fast as in `5bb1a37`, with 41% of the airtime. Server CPU for each renewal is 2.8 times as high. Nearly all of
the increase is in the gateways, which now forward key proofs. `6a42b68` remains faster in contact to trust and in acknowledgements.

### Capacity and the UDP roofline

The benchmarks of [the manual](../docs/performance/gateway.md#capacity) followed each run of `1aba166`.

- **Twenty times etcd's capacity was not reproduced.** The earlier ratio rested on etcd serving at most 24,000 robots. This time it served
  32,000, the largest size of that series, in all three runs. On the other machine, 36,000 and 40,000 gave no result: two runs reached our
  timeout and one exited with an error.
- Renewals alone served 500,000 robots in all three runs on that other machine, with 6.3 to 6.7 of seven cores. The third run lost 348
  renewals. The ratio of the two sizes is 15.6, and neither limit was found. A search from 400,000 to 700,000 reached our 60 s timeout
  three times, because we underestimated the set-up time. Two of those runs had completed 400,000, with a p99 of 27 and 33 ms.
- With key proofs, two runs served 70,000 robots and failed at 90,000. The second run exited with an error after about 17 s, and we kept only
  the end of its backtrace. That duration fits a p99 over the limit at 70,000, but the cause is unconfirmed. The host withheld 25
  core-seconds during that series, against 7 and 10 during the other two.
- All six throughput runs exceeded 70% of the bare server. The 105% is noise: the bare server varied from 130,000 to 188,000 replies a
  second. The second unchanged run sent 2.4 datagrams for each renewal. An earlier build's worst run had sent 10.8, as after a new hash
  chain, and reached 40,000 renewals a second, or 23%. These runs do not show that this case is gone.

The 10,000-robot site and the signature suites were not repeated.

## Version 0.5.0 at `51a3a68e`

The four columns ran in turn on an idle 32-core machine, each with its own simulator, on the new seeds 9201, 9202 and 9203. The scenario is the reference workload on `warehouse`
for 32 s: steady until 10 s, then 500 revocations in 5 s (a window of 8 s), and a stall of all replicas from 22 to 25 s. In the first two columns, replicas 1 and 4 sign stale
state and equivocate. `6a42b68` has no Byzantine replicas, so the last two have none. No run had a violation, and no generator fell behind.

| Figure | `93a7c78` | `51a3a68e` | `6a42b68` | `51a3a68e`, correct replicas |
|---|--:|--:|--:|--:|
| Worst site's renewal p99, steady, ms | 87, 76, 82 | 112, 114, 115 | 114, 115, 115 | 112, 113, 113 |
| The incident's site, during it | 102, 98, 108 | 115, 108, 116 | 114, 113, 113 | 77, 114, 75 |
| Degraded, steady, % (0 at the incident's site, during it) | 0, 0, 0 | 0, 0, 0 | 0, 0, 0.0008 | 0, 0, 0 |
| Limited, steady, % | 3.1, 3.0, 3.2 | 2.7, 2.7, 2.7 | | 2.7, 2.6, 2.7 |
| Frames per robot-second, steady | 11.5, 9.7, 11.3 | 7.8, 7.5, 7.8 | 23.9, 23.7, 24.0 | 7.8, 7.4, 7.7 |
| Airtime, steady, µs per robot-second | 2,198; 1,740; 2,173 | 1,111; 992; 1,096 | | 1,094; 973; 1,074 |
| The incident's site, during it | 3,444; 3,569; 3,444 | 1,327; 1,364; 1,345 | | 1,338; 1,356; 1,327 |
| Radio, steady, kB/s | 6.6, 4.8, 6.5 | 2.0, 1.5, 2.0 | 10.0, 9.8, 10.0 | 2.0, 1.5, 1.9 |
| The incident's site, during it | 10.2, 10.8, 10.2 | 2.6, 2.8, 2.7 | 9.8, 9.8, 9.8 | 2.7, 2.7, 2.6 |
| Contact to trust p99, steady, ms | 99, 98, 101 | 91, 92, 91 | 74, 74, 75 | 92, 91, 93 |
| Submission to distrust p99, ms | 379, 387, 385 | 195, 197, 196 | 2,884; 2,834; 2,818 | 178, 181, 199 |
| Acknowledgement p99, ms | 1,071; 1,070; 1,069 | 1,073; 1,073; 1,073 | 874, 872, 872 | 1,057; 1,057; 1,057 |
| Recovery from the stall, ms | 860, 890, 830 | 120, 150, 110 | 450, 430, 370 | 250, 280, 600 |
| Degraded from 22 to 32 s, % | 5.4, 5.1, 4.2 | 3.4, 3.3, 3.5 | 5.1, 5.2, 5.3 | 3.4, 3.4, 3.4 |
| Robot CPU, µs/s | 217, 233, 231 | 212, 210, 222 | 204, 190, 210 | 217, 203, 224 |
| Server CPU, µs per renewal | 743, 822, 771 | 1,119; 1,123; 1,130 | 453, 430, 452 | 1,152; 1,051; 1,141 |
| CPU of all gateways, cores | 1.10, 1.21, 1.15 | 1.81, 1.80, 1.83 | 0.45, 0.42, 0.44 | 1.92, 1.75, 1.91 |

Against `93a7c78`, airtime and the time to distrust have halved, and recovery is seven times as fast. The steady renewal p99 is about 30 ms worse and misses its target of 95.
The gateways use 57% more CPU time. The baseline's recovery does not wait for trust in neighbours.
