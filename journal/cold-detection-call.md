# A check of detections with cold caches

## Problem

A check of 20 detections through C should take 20 µs at p99. At ten calls a second it took 65 to 87 µs on idle cores, with a median of 25, and
8 µs at a thousand calls a second. The call makes no system call and wakes no thread.

All figures below are from a 32-core AMD EPYC virtual machine with a load average of 70 to 80, which has no performance counters. They use the
benchmark's C program and 20 real peers at 10 Hz, and a library with link-time optimization. The variants ran at the same time against one agent.

## The floor

[`floor.c`](../experiments/cold-call) times each workload after a sleep of 100 ms, 500 times.

| Workload | Median, µs | p99, µs |
|---|--:|--:|
| Nothing | 0.0 | 0.2 |
| One clock reading, a gate for each of 400 pairs, and the results, in 30 lines of C | 1.3 | 2.5 |
| A pointer chain through 32 pages | 3.3 | 5.5 |
| 32 empty functions on separate pages | 11.3 | 19.2 |
| The final check, directly after another one | 4.2 to 4.5 | 6.6 to 6.8 |

So the hardware permits the target. But each distant function costs 0.35 µs, and 32 of them use it up. Three quarters of the check's time are cache, TLB and
branch predictor misses.

## Where the time goes

Time stamp counter readings between the stages gave these medians and 99th percentiles, in µs:

| Stage | Before | Before, at 1,000 Hz | After all but the last change |
|---|---|---|---|
| Arguments: two allocations, UTF-8, a lock | 4.3, 6.2 | 1.6, 4.6 | 1.4, 2.1 |
| Validation, with SHA-256 of the map's name | 4.0, 7.3 | 1.7, 4.3 | 1.2, 2.5 |
| Four clock readings | 1.8, 2.6 | 0.6, 1.6 | 1.1, 1.7 |
| The zone | 0.9, 1.4 | 0.4, 1.0 | 0.8, 1.6 |
| Default results, and the scan's points | 1.7, 3.2 | 0.9, 2.3 | 2.1, 3.7 |
| 20 peers: tracks, gates and verdicts | 7.2, 16.9 | 4.1, 9.0 | 9.2, 17.8 |
| The limit, the copy for the agent, and the output | 2.0, 3.9 | 1.4, 3.1 | 2.5, 4.6 |

The third column is from a busier minute, in which the earlier code needed 8.1 and 22.0 for the peers. Their slow calls are probably those with 20 new poses.

## Changes

Each row adds to the last, so a difference of medians is that change's own gain. Ranges cover three runs of 400 calls. Other load dominated their p99, which ranged from 32 to 210 µs.

| Change | Median, µs |
|---|--:|
| None | 24.0 to 27.3 |
| No allocation: the C client reuses its buffers | 23.3 to 26.1 |
| The hashes of the last map and zone are kept | 22.7 to 23.7 |
| Tracks stay in place, with their matches in a ring buffer | 22.2 to 22.8 |
| The whole path is inlined | 20.3 to 22.7 |
| Short ASCII names skip `strlen` and the UTF-8 check | 19.0 to 19.9 |
| Peers and tracks are read once before the matching, so that their misses overlap (a later run: 17.8 to 19.1 without) | 17.1 to 17.6 |
| Not kept: prefetching the function's 20 kB of code (a later run: 17.7 to 19.6 without) | 19.1 to 19.2 |

In three final runs of 500 calls each, the median fell from 26.1 to 27.1 µs to 17.6 to 18.6, and the p99 from 57 to 59 µs to 28, 43 and 48.

The guess that the allocator and the hashes were most of the cost was wrong. Their stages shrank by 6 µs, but the total by less, probably because later stages then took the first misses in shared code.

## What remains

The target is still missed, and the new code has not been measured on idle cores. Half of the time goes to the peers, whose state is in three places: the hash table, a list of zones on
the heap, and a track of about 500 bytes. The next step is one flat array that the subscriber's thread prepares, with decoded poses and zone bitmaps. The rest is
straight-line code that runs once, and would need a second, smaller implementation of the rule for the common case. That was not worth a second copy of P6's gate: the call takes 0.02% of a planner's cycle.

## The clock in a warm call

A peer check through C had grown from 76 ns to 139 (target: 100), because the guard against slew added three clock readings of 27 ns each. The coarse monotonic clock costs 5.5 ns
and is never ahead, so it gives a lower bound on the slew offset. If that bound shows no loss, the precise readings would show none either, and are skipped.
In six alternating runs of 5,000,000 calls, the CPU time of a call fell from 133 to 153 ns to 93 to 116, with a median of 95. With a timer tick of 10 ms in place of 4, about half of the calls would need both.

The tables above precede this change.
