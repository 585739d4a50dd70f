# Audit log and backup

## Problem

The audit log must verify offline against the trust bundle, although commit certificates (12 kB a block) are
pruned. A restore must never silently reinstate a revoked robot, although a backup cannot know what was revoked
after it. The options were compared by reasoning; only the chosen ones were built.

## Authenticating the log

| Option | Cost | Verdict |
|---|---|---|
| Operator signatures alone | none | They show neither order, outcome nor omission. |
| Keep every commit certificate | about 1 GB a day at one block a second | Rejected |
| Periodic signed checkpoints | a new message, schedule and storage | Unnecessary |
| Put the log's hash into the record that receipts already sign | 32 B a decision | Chosen |

With the last option, the five receipts of the newest decision authenticate everything before it. The same hash
lets a client take a page from one replica and confirm only its last record with a quorum, so the log crosses the
network once instead of seven times. A test has two liars serve a log with valid signatures and a valid chain that
omits one decision.

The hash covers signature bytes, although ML-DSA signing is randomized. That is safe because all replicas hash the
bytes of the same block, and it stops the one serving replica from corrupting a signature unnoticed.

## What a backup is

| Option | Verdict |
|---|---|
| A copy of one replica's database | That replica may be a liar, and restoring the copy is the rollback that R6 guards against. |
| A dump from quorum reads | Not a snapshot across pages, and not verifiable later |
| The audit archive | Chosen: one format, verified by replay, and a viewer can make it |

The price is that a backup grows with history, not with state. 1,000,000 enrolments in batches take 90 MB and
verified in 4.8 s. Single decisions take about 2.7 kB each, so an estimated 70 GB a year at 50 decisions a minute.
[Small backups and recovery](small-backups.md) later changed that.

## Restore

Restoring into the same cluster ID would move site versions backwards, which robots refuse (R4), and would let
decisions made after the backup apply a second time. So a restore goes into a new cluster, as ordinary decisions,
and robots need the new trust bundle.

The command has no default. It requires either a file for the list of unconfirmed
robots, which come back revoked, or `--assume-no-later-revocations`. Each robot's enrolment and revocation share a
decision, so no header ever holds its grant.

Our first idea was to mark unconfirmed robots with a label and reinstate by selector. The label would outlive the
restore, and a later use of that selector would reinstate robots revoked since. A file of IDs is also easier to
review. Operators are not restored, because one may have been removed after the backup.
