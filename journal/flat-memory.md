# Flat memory

## The first look at a gateway

In a 20-minute run with faults, one gateway grew steadily from 20.9 to 24.6 MiB. The suspect was the contact history, whose quota of
64 KiB a robot takes 73 minutes to fill.

Two `qlease dev` clusters with 300 robots and four gateways ran for 24 minutes, one without neighbours. Each minute had a 3 s pause of three
replicas, and ten revocations with their lift. Keys rotated every four minutes. The table has the gateways' total anonymous resident memory.

| Neighbours | Minute 10, KiB | Minute 24, KiB | KiB a minute | Expected from contact reports |
|--:|--:|--:|--:|--:|
| 10 | 27,444 | 31,712 | 305 | 265 |
| 0 | 22,732 | 24,052 | 94 | 66 |

A report costs 112 bytes plus 4 for each contact, twice a minute. The rest, 33 to 47 KiB for each gateway and rotation, matches the epoch
change that a gateway keeps for robots that were switched off. Both are intended, so nothing changed. The run ended before the plateau;
`quota_holds_an_hour_and_a_flood_evicts_only_its_own_reports` checks the bound.

## An hour that showed no bound

In [an hour with faults](final-checks.md#the-hour-with-faults), replicas grew from 27 to 64 MiB and the largest gateway from 17.6 to 20.6. Each cause
had a limit, but none reached it within the hour, so the run could not tell them from a leak.

A replica's slope was 12 kB a block, which is the commit certificate waiting in the write buffer. The step of 9 MiB at the end was the first
checkpoint filling the page cache.

| Option for the replica | Assessment |
|---|---|
| Certificates in their own segments | Not built. It needs a third sync or a derived file, and a rule for removing segments that old views still read. |
| A durable checkpoint every 128 commits | Not built. Each writes redb's allocator state, by arithmetic 12 kB for a decision after a year. |
| **A checkpoint without a sync every 128 commits, and a 4 MiB page cache** | Chosen. The segments stay until the durable checkpoint after 32 MiB. The first checkpoint of a process is durable, which also fills the cache early. |

| Option for the gateway | Assessment |
|---|---|
| A shorter history | The feature promises the last hour. |
| A file | Gateways store only their key. |
| A ring for each robot, allocated and written at its first report | Used for the runs below, where it keeps the history from hiding a leak. Then removed. |
| **The same ring, growing with its reports** | Chosen. The same 73 minutes take 52 KiB instead of 64. |

The ring saves only that 19%. Allocating it at once only moves the growth to the first minute, and has a cost: a gateway pays for a whole ring after one report. With 10,000
robots a gateway had about 640 MiB after 40 s, against 123 before. Two gateways no longer divide that memory once robots have failed over.
At full fleet size, `peers_that_stop_reading_block_nothing` failed: a gateway grew by 51 MiB against a limit of 48.

## Result

The same scenario and seed ran twice on a loaded machine, both times without a violation. The second run is commit `f9f82d7`. The first had its
storage and gateway changes and mimalloc, but no background writes. Each cell is the mean resident MiB of ten minutes.

| Process | 10 | 20 | 30 | 40 | 50 | 60 |
|---|--:|--:|--:|--:|--:|--:|
| Replica 5, first run | 28.0 | 32.5 | 33.2 | 33.2 | 34.1 | 33.5 |
| Replica 6, first run | 27.8 | 33.1 | 33.1 | 34.3 | 35.3 | 35.6 |
| Replica 5, second run | 27.6 | 32.5 | 33.2 | 33.6 | 34.1 | 34.7 |
| Replica 6, second run | 28.6 | 33.6 | 33.7 | 34.8 | 35.5 | 35.3 |
| Largest gateway, first run | 21.4 | 24.2 | 25.5 | 26.0 | 26.0 | 26.3 |
| Largest gateway, second run | 21.3 | 24.1 | 25.3 | 26.0 | 26.2 | 26.3 |
| Largest agent, second run | 15.2 | 15.4 | 15.6 | 15.6 | 15.6 | 15.6 |

The faults repeat after 30 minutes, and that is when the gateway nearly stops growing, so its buffers probably follow the worst fault so far.

The replicas still gain 1 to 2.5 MiB after minute 20. That was not traced; the hour holds only one period of the durable checkpoints. To look further,
`benchmarks/run storage` gave one replica core 60,000 blocks of one decision, which is 21 hours of this load. From block 3,000 on, its process
stayed between 29.0 and 32.4 MiB. That run has no network, feeds or faults.

A third hour, at `c086f02`, had no violation. The two replicas had 33.3 and 33.5 MiB at minute 20, and 35.4 and 35.1 at minute 60. The largest
gateway had 25.8 MiB at minute 30 and 26.0 at minute 60.
