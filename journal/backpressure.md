# Backpressure

## Problem

An operator who exceeded the cluster's capacity made revocations overdue, and R8 then stopped their sites. Clients repeated each
unanswered decision in full every 3 s, and each refused one every 400 ms. After a loss of quorum that delayed recovery to 36 s.

## Options

| Option | Assessment |
|---|---|
| Refuse the excess | Replicas refuse different decisions, which then become overdue. An earlier experiment showed no gain. |
| A fixed limit | 5 Mbit/s needs at most 400 decisions, and 5,000 a second need 2,500. |
| What committed in the last second | It only doubles with each block, and needs a history. |
| The commit rate during each decision's wait, times 1.5 s (chosen) | It needs two counters. With 1 s, a wait of 0.9 s between continents would shrink it to its minimum. |

TCP alone would carry the replica's backpressure to the client. The client has the same window all the same: otherwise the streams to
different replicas drift apart by their socket buffers, and timeouts run while a decision waits there.

With the window and without full repetitions, recovery from 12,000 revocations at 40 Mbit/s takes 14.4 and 16.0 s. The two were not measured apart.

## What went wrong

| Step | Result |
|---|---|
| [A 4 MiB initial window and a faster pacer](../experiments/faster-window-opening/README.md) | The p99 at 5,000 a second went from 2,179 to 2,703 ms. I had taken a CPU limit for a slow start. |
| Blocks of 3,840 decisions | At three times the capacity no robot slowed, but another operator waited 3.5 s. Proposers now stop at 1,920. |
| Open the window only when nothing commits | A review found that one commit a second would keep later removals from their deadline for minutes. |
| Open it fully whenever the committed decisions are overdue | On separate hosts with 150 MB/s disks, 5,000 a second slowed robots for 17% of the run, with 7,500 decisions pending. |

The last row did not show on one machine with tmpfs. Small blocks commit fast, so their samples let the window jump to 24 MiB, and any pause
of 1 s did the same. The backlog then stayed overdue, which kept the window open. The window is now at most two blocks, a stalled one
opens by 4 MiB a second, and overdue commits count as progress unless they only trickle.

The price is that a blocked revocation behind 9,000 others of its author reaches the replicas after 7 s.
That was [fixed later](bugs/revocation-deadline-starts-late.md).

## The bounded window on separate hosts

Commit 9409dfe ran on three groups of nine hosts; `docs/performance/decisions.md` has the table. At an offered 5,000 a second, the time without a
lease fell from 17% to 0, but commits fell from 1,550 to 1,026 a second, on other hosts. At 8,000 robots still lacked a lease for 2% of the run.

The ledger thread was 30 to 59% busy and blocks came 2.4 to 2.6 times a second, with 430 to 950 decisions each. So the ledger thread, which limits
one machine, is not the limit here. A guess, not tested: the client's pacer and the window both follow the commit rate, and rise too slowly.
Measure the client's send rate and the time of each phase of a block first.

[Burst throughput](burst-throughput.md) has that measurement, and replaces the client's window and the figures above.
