# The CPU cost of gateway sessions

## Problem

With [sessions](gateway-sessions.md), a gateway core served 0.63 to 0.70 of the bare server's rate for an unchanged site, against a target of 0.70.
One core's capacity seemed to fall from 100,000 robots to 50,000.

All runs below shared their cores with compilers, at load averages of 20 to 130 on 32 cores. Builds had no link-time optimization unless stated.

## Roofline

The bare server takes 6.3 to 7.7 µs for a request, so the target leaves 2.7 to 3.3 µs for the gateway's own work. With 10,000 sessions the largest
items in its profile were the session table (5.6%), SHA-256 (2.8%), the source table (2.4%) and the allocator (2.4%). The HMAC's keyed state was already precomputed.

## Each change by itself

Rates varied more than any gain. The table therefore gives the `perf` samples of the functions concerned for every 100 kernel samples of the same thread, in
three alternating runs with 50,000 sessions. The second build had all three changes.

| Change | Before | After |
|---|---|---|
| One pass over each receive batch loads its sessions | 6.6, 6.0, 6.5 | 1.1, 1.4, 1.7 |
| A second pass loads its entries of the source table | 2.9, 2.2, 2.4 | 2.3, 2.4, 1.9 |
| A bounded list is allocated once | 3.4, 2.8, 3.1 | 1.3, 1.3, 1.2 |

The source table's gain is within the noise. Together the changes save 7% of the kernel's time, about 0.5 µs, which whole runs could not resolve:

| Build | Share of the bare server's rate | CPU time for a request, µs |
|---|---|---|
| Before | 0.71\*, 0.74\*, 0.84\*, 0.69\*, 0.72, 0.59\* | 9.7 to 12.5 |
| Before, with the release profile's link-time optimization | 0.77, 0.65, 0.60, 0.60 | 8.9 to 11.0 |
| After | 0.64, 0.72\*, 0.70, 0.63, 0.74, 0.67 | 9.4 to 12.2 |

In the marked rounds the gateway got at most 0.85 of its core. The target is not shown to be met.

## Wrong guesses

- **The missing link-time optimization explains the loss.** The profile had many small functions that were not inlined, but the second row shows no clear gain.
- **Sessions halve the capacity.** The build that had failed at 60,000 robots on one core later served 100,000 with a p99 of 38 ms, so two generators suffice for that size.
  One run after the changes served 80,000 and failed at 100,000. Single runs on shared cores cannot decide this.

## Faults of the benchmark

- One address for each session is what real robots have. But that change also cut the sources from version 0.1's 50,000 for each thread to 10,000 in total. The working
  set was smaller, and rate limits capped sustained downloads at 39,000 a second. `throughput` now enrols 50,000 robots for each thread.
- The session header grew by two bytes, and the bare server still copied the request ID from the old offset. It completed one renewal a second, which passed the check
  for zero. The generator now asserts the offset.
- Not fixed: in `capacity`, robots beyond `--grant-count` share sessions, so the gateway's tables are smaller than for a real fleet. Version 0.1 had one source entry for each robot.

## Not tried

Keeping a session's rate limit in the session would save the source table's lookup. A cheaper MAC would change the wire format for about 3%.
