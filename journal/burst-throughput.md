# Burst throughput on separate hosts

## Problem

Seven four-core hosts committed 1,504 of an offered 5,000 decisions a second, with an acknowledgement p99 of 42 s and a ledger thread that was
43% busy. One machine had reached 4,800. Unless stated, a figure below is one run on such hosts, with two Byzantine replicas.
Each group of hosts had a different speed, so only figures within one table row compare well.

Raw TCP from the client to all replicas carried 1.3 to 2.9 Gbit/s, against the 0.76 needed. Writing and syncing 3 MiB took 5 ms at first, and then 20 ms.
So neither was the limit. Samples of `ss -ti` on the client, and a log line for each phase of a block, showed the causes one after another.

| Cause | Evidence | Change |
|---|---|---|
| Jitter collapsed the pacer's window for good. It counted each 16 kB write as a full 60 kB segment, so doubling never passed its minimum. | Five of seven streams at 600 decisions a second, with four segments in flight | Count bytes, sample each write, and ignore samples of a sender that used under half its window |
| The receive window of an idle connection stayed near 100 kB for up to 1 s | `rwnd_limited` for 344 to 520 of the first 550 ms | Raise and reset `SO_RCVLOWAT`, which grows the buffer and keeps the kernel's tuning |
| The backlog window followed commits, which trail by a block | By arithmetic | Until decisions wait long, it also grows by twice what a quorum holds |
| A replica reports no holdings while it commits | Blocks alternated between 800 and 1,700 decisions | Propose all of a stream that a quorum mostly holds, in the first round only |

## Steps

| Cumulative step | Result |
|---|---|
| Pacer, client outbox and window growth (not measured apart) | 4,570 a second at an offered 8,000; renewal p99 from 836 to 114 ms |
| Receive buffers, blocks of 3,840, and another allocator | p99 1,606 ms at 5,000. The first five blocks held 4,765 decisions instead of 1,784. Capacity 5,800. |
| Background writes and less hashing on the ledger thread | p99 1,401 ms; capacity 6,300 to 8,100 |
| Streamed proposals, and the mempool in order of arrival | Blocks of 1,250 in 130 ms each. p99 1,262, 1,294, 1,319, 1,376 and 1,581 ms. |

| One change | Without | With |
|---|---|---|
| Streamed proposals: p99 of a burst on `warehouse`, two seeds on one machine | 1,122 and 1,122 ms | 1,065 and 1,065 ms |
| Blocks of 2,560 instead of 3,840, at an offered 14,000 | 8,300 a second; second operator 2,335 ms | 9,121; 1,862 ms |
| Huge pages in the allocator, with blocks of 3,840 (not adopted: another run without them gave 9,620) | 8,300 a second | 10,130 |

Two changes were not measured by themselves. The pause between blocks now counts from the end of a commit, so that a decision that arrived
during it makes the next block. Timeouts allow a slow replica 0.2 ms for each decision of the last block. Deriving that from the block's weight
delayed a revocation during an import to 4.4 s, and adding it to every step would have helped faulty proposers.

## The client

Each request had seven streams with three channels each, and a measured window. Each connection now has one outbox, ordered by request ID, behind a
fixed semaphore. The window had kept streams from drifting and timeouts from expiring in a queue. The common order does the first, and restarting a timeout
at each commit of an earlier decision does the second. Recovery from 12,000 revocations at 40 Mbit/s went from 16 s to 9.3, 9.5, 9.9 and 10.5 s.

A decision counts as sent once it is in an outbox. A timeout therefore says "outcome unknown" in some cases that were "not sent", and never the reverse.

## What limits the latency

At 5,000 a second the floor of the slowest acknowledgement is 1,120 ms: 250 until the next block, 130 for it, 700 of receipt delay and one round trip.
The rest is mostly the overlap of headers, which waits up to 500 ms for the last peer. In the run with 1,581 ms all blocks were regular, and a Byzantine replica
stored them up to 270 ms late. [A bound of 250 ms](../experiments/shorter-burst-overlap/README.md) failed the test that leases stay fresh
while a correct replica lacks a large block. Fresh leases matter more, so a Byzantine replica can still cause that miss.

## What limits the rate

The slowest correct ledger thread is 70 to 78% busy at 8,100 to 9,500 a second, and otherwise waits for votes. A commit takes 30 to 41 µs for each decision,
expanding and checking the proposal 8 to 15, and admission and serving peers the rest. The profile is flat: SHA-256 has the largest share, at 11%.
Going further needs execution beside the next block's votes. It was not tried.

## 5 Mbit/s

The figure is the second operator's slowest acknowledgement. No robot slowed in these runs, which shared otherwise idle hosts.

| Cumulative step | Runs | Median | Over 2 s |
|---|--:|--:|---|
| All of the above | 24 | 1.81 s | 2.0, 2.8 |
| The pacer counts the 16 kB write buffer | 24 | 1.68 s | 2.8 |
| A small window grows slowly for 1 s after a long queue (adopted) | 42 | 1.70 s | 2.4, 3.3, 3.7 |
| The same at any window size, without streamed proposals | 24 | 1.59 s | None |

The third row had six overlapping runs on a host and the others three, so the slower growth has no gain shown by itself. The last row suggests
turning streamed proposals off on a congested link; try that next. On loaded cores, one of 60 runs of earlier variants slowed robots, and another had a renewal p99 of 1.9 s.
A killed proposer there once cost 2.95 s, with three of the client's streams stalled; idle hosts gave 1.80 to 1.93 s.

In the three traced misses a round failed, and where drops were counted, inbound queues had overflowed. With two equivocators a round needs all five correct replicas,
so one stalled stream suffices. Polkas and proposals for the next round then add to the same queues.

## Floods of block requests

Two flooding replicas each requested the first 2 MiB of the log about 45 times a second from every peer. A replica now answers one repetition in 250 ms.
The slowest acknowledgement went from 3,901 to 1,285 ms on eight cores. A review noted that ascending heights escaped the first version. With the last height of
the response as the threshold, such a flood gave 1,266 ms. On a long log it would still look like a catch-up, which only the quota of a third of the thread bounds.

## Wrong guesses

- I expected the disks and the tunnels to matter. They had room.
- I removed the cap on proposals, expecting a window measured in time to bound blocks. The start of a burst overshoots that window.
- I suspected the operator's CPU quota when a slow replica fell behind. Later traces, with cheaper admission, never showed it throttling.
