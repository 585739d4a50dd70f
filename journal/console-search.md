# The console's search

## Problem

A search among 1,000,000 robots took 0.4 to 1.3 s. The target is 100 ms.

## Where the time went

A single cluster answered a search twice: by a quorum read for the page, and by a scan of the console's copy for the count. A replica examines at most 50,000 robots for one query, so a
rare match took 20 consecutive round trips, in each of which seven replicas scanned.

`benchmarks/run operator-commands 1000000`, with seven replicas and the console on eight idle cores. Each range covers three requests of one run.

| Request, ms | Before | After | What the earlier one waited for |
|---|--:|--:|---|
| First page | 56 to 78 | 6 to 7 | One read, and the count |
| One match by ID | 392 to 466 | 5 to 7 | 20 reads, and the count |
| The same, directly after a change | 358 to 479 | 7 to 8 | The same |
| A status without matches | 472 to 657 | 5 to 7 | The same |
| A label with 1% matches | 618 to 898 | 24 to 32 | Mostly the count, which compares labels |
| A mode | 508 to 797 | 5 to 6 | Three scans of the copy, each on one thread |
| Peak memory, MB | 412 | 473 | |

The last column is from the code, not from a profile. The changes below were measured only together.

## Options

| Option | Assessment |
|---|---|
| An index on the replicas | Substrings and labels need several, in the replicated state and in snapshots. |
| The copy alone, as with cells | Up to 2 s old, so a search after a revocation would show the robot as active. |
| **The copy, once it has reached a quorum's log head** | Chosen. One small read keeps the API's guarantee. If the copy takes over 500 ms, as during an import, the replicas answer as before. |

The copy is now sorted chunks of 512 robots. A change copies one chunk, and threads scan different ones. Each keeps only the matches nearest to the cursor, and counts the rest.
ASCII labels skip the Unicode normalization.
