# Pruning

## Problem

A replica kept 3.04 kB for each decision: 9.1 GB after 3,000,000, and 90 GB a year at the reference load. The target is 1 GB after 3,000,000. Of those bytes,
2,790 are the audit entry, 146 the result, 55 the search row, 33 the entry's location and 17 the digest index. The last 10,000 certificates, free pages and the commit log add about 300 MB.

## What prevents a replay

The sizes of the first three are arithmetic.

| Option | Bytes for a pruned decision | Assessment |
|---|--:|---|
| Keep the results | 163, and 17 for each further entry | Receipts would survive. But 490 MB of the 1 GB, 4.3 GB a year, and all of it in each snapshot. |
| Refuse decisions that were signed before a horizon | 0 | The only bounded one. It makes a revocation depend on its author's clock, which [resends](guarded-resend.md) had just stopped doing, and a refusal could not say whether the decision had applied. |
| Only the index's 8 bytes of the digest | 17 | With 1,000,000 robots, a year's decisions would probably contain a revocation that counts as applied. |
| **The whole digest, in runs of one page** | 49 | Chosen. Exact, and a replay gets its sequence. |

## When replicas delete

Deleting in the pruning's block would stall the ledger for millions of records. Deleting a bounded number in each block is deterministic, but an idle cluster has no blocks.
So the block only moves the log's start in the state, and each replica deletes 50,000 records a second by itself. Three things hide its progress:

- Queries and submissions treat a result before the start as pruned, even if it is still stored.
- A snapshot presents each such result as its digest. A test gives an empty replica two manifests from replicas that have deleted and one from a replica that has not.
- The pruning itself checks the log's start before it looks up the archive's last record.

The deletion stores no progress, since each table's first key shows it. Segments go only after a durable checkpoint without a location in them. They shrank from 1 GiB to 16 MiB.

Stored blocks refer to audit entries, so they go first. A pruning usually follows its export by one block, so a healthy replica that was one block behind would have needed a
snapshot. Replicas therefore wait until all peers report the block, or for 10 s. An offline backup needs the digest of the block before the last, so the last deleted block's certificate stays.

## No base state on the replicas

[The restore's design](exact-restore.md) expected that pruning would replace the base state. But replicas do not have the state at an archive's end, which is in the past. They would have to replay
the log beside the live registry, and then collect five signatures of the result. Instead the archives are the first parts of a backup from data directories, and `recover.yml` copies the backup to the
replicas' hosts. The price: with the archives, all backups and the quorum lost, surviving disks are not enough.

A restore forgets the pruning and stores its whole backup, because the new cluster's archives cannot continue the old ones.

## Readers that would have been wrong

| Reader | Fault | Now |
|---|---|---|
| Facts that the state omits | A history that ended at the log's start was replayed as if it were whole, so `--revoked-by` could have reinstated a robot with an older revocation. A restore without the log had this fault too. | The stored facts stay, and say that they omit changes. |
| The check for mixed revocations | Two that a robot had brought from another cell had one description. | It has the digest. |
| The console's copy of the registry | It would have skipped pruned changes. | It reads all robots again. |
| `audit list` without a filter | It asked for every pruned sequence, 200 at a time. | It stops at the start. |
| The daily backup | It continues the previous day's file, which a pruning at noon leaves behind. | It starts a new backup. |
| A backup of the state | [Its signatures could be of an epoch that the verifier cannot authenticate](bugs/state-backup-of-earlier-epoch.md). | Refused |

## Result

`benchmarks/run storage /dev/shm --pruning-interval 100000`, one replica, one run on two loaded cores:

| Decisions | Directory | Largest so far | Without pruning | Block of 500, median and p99 | Restart, median |
|--:|--:|--:|--:|--:|--:|
| 300,000 | 241 MB | 688 MB | 0.9 GB and more | 35 ms, 79 ms | 30 ms |
| 3,000,000 | 550 MB | 712 MB | 9.1 GB | 55 ms, 310 ms | 39 ms |

The two sizes differ by 114 bytes for each decision, against the 49 of the arithmetic. They include free pages and whatever awaited deletion at that instant. The peak is one interval's entries at 3 kB each, so it depends on the interval.
