# Verified reads

## Problem

Two lying replicas must not falsify a read. A stale answer counts as false: an operator who has an acknowledged
revocation must never see that robot as active. Reads also have to finish during an incident, when the result
changes 100 times a second, because a revocation by selector begins with a read.

## Options

| Rule | Authentic | Current | Verdict |
|---|---|---|---|
| Three equal results | yes | **no**: two liars and one lagging correct replica suffice | Rejected |
| One result with a Merkle proof under a signed state root | yes | only with a further quorum round for the root | Not built. It needs an authenticated map over all robots, updated in each block, and a proof of completeness for each filter. |
| Five equal results | yes | yes | Built; too often inconclusive |
| Height bound: three equal results at or above the fifth-lowest reported height, or five equal | yes | yes | Chosen |

`docs/protocol/decisions.md` has the argument for the last rule.

## Measurement

`experiments/read-quorum` runs seven real replicas and reads one page of 1,000 robots that every decision changes.
Queries reach the replicas after 5 to 35 ms; the replicas' own links are loopback. Both rules judge the same
answers. Each cell is the share of 200 reads that one round settles, in three runs on a machine with a load average
of 50 to 110 on 32 cores.

| Decisions a second | Replicas that answer | Five equal, % | Height bound, % |
|--:|--:|---|---|
| 1 | 7 | 99, 99, 99 | 100, 100, 100 |
| 1 | 5 | 97, 96, 98 | 99, 97, 99 |
| 20 | 7 | 84, 80, 76 | 100, 99, 100 |
| 20 | 5 | 45, 34, 35 | 63, 63, 64 |
| 100 | 7 | 73, 68, 70 | 99, 92, 99 |
| 100 | 5 | 48, 39, 24 | 74, 64, 51 |

With seven replicas the bound removes most retries. With exactly five it helps less, because the bound is then the
highest height of all. Two further measures cover that case and were not measured by themselves: the bound uses
each replica's lowest height since the read began, so it does not advance between retries, and the last eight
answers of each replica can match.

## Costs and remaining weaknesses

- Seven replicas send each page. Listing 100,000 robots takes 0.8 s on loopback, so we did not add a form in which
  six send only a hash. The audit log, which is far larger, comes from one replica; see
  [audit-and-backup.md](audit-and-backup.md).
- Nothing guarantees that a read finishes under unending change. It then fails with a timeout, never with a wrong
  result.
- Without a quorum there is no read at all. A revocation by ID therefore goes ahead without one; see
  [selection-and-submission.md](selection-and-submission.md).
