# Damage to the last vote or block

## Problem

A log cannot tell a torn last record, which it must drop, from a damaged one, whose vote was sent. A progress record told them apart with a second sync after each
vote and block. With syncs of 200 ms that [made revocations overdue](bugs/damage-before-power-loss-is-undetected.md), so it was skipped after any sync of over
50 ms. Ordinary disks therefore had the gap at times.

## Options

| Option | Result |
|---|---|
| A mark in another block of the same file, under the same sync | Wrong for votes. A power loss can keep the mark and tear the vote. If three replicas then abstain, the height is never decided. |
| Two copies in preallocated blocks of one file, under one sync | Planned, and not built. Truncation, a zeroed end and a damaged header remove both copies, and the tests have all three. A height's records have no bound to preallocate, and the format would need a migration. |
| Two files whose syncs run at once | Chosen for votes. `votes.log` keeps its format. A staged block has only an empty frame in the copy, since no message depends on it before a later record does. |
| A mark that is synced while the commit is | Chosen for blocks. A mark that outlives a torn commit only names a decided height, which the quorum's vote logs can commit again. A copy would double an import's writes. |

A vote still takes two syncs, so a disk that limits operations rather than latency gains nothing. That case, and burst throughput, were not measured.

## Measurement

`qlease-chaos` ran 100 robots for 14 s on the `warehouse` network, with 50 decisions a minute, four more revocations and `slow_sync` on all replicas. The versions
alternated on three cores of a busy machine. The cells are the acknowledgement times of three runs, in ms. No robot lost its lease.

| Sync | Median, 0.4.0 | Median, now | p99, 0.4.0 | p99, now |
|--:|---|---|---|---|
| 10 ms | 905, 909, 905 | 864, 864, 868 | 965, 1,455, 962 | 933, 944, 941 |
| 200 ms | 2,179, 2,130, 2,130 | 2,032, 1,917, 1,909 | 3,047, 3,050, 3,054 | 3,014, 3,234, 2,890 |
