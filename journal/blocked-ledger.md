# Attesting while the ledger is blocked

## Problem

The ledger computes the deadlines of R8, and a blocked `fsync` stops it. So the attester stopped every site 3 s after the ledger's last step, and
three replicas on one stalled storage system ended all leases, [although no revocation waited](bugs/blocked-disk-stops-attestations.md).

## Options

| Option | Outcome |
|---|---|
| Stop all sites 3 s after any frame that could be a revocation | Built earlier. The reference workload has one every 3 s, so it gained almost nothing. |
| Trust three peers' word that a site is not overdue | Not built. Shared storage leaves no such peer. |
| Share the registry with the network threads | Not built. Execution would have to release a lock before each write, and it reads the disk too. |
| **Look the robots up in the attester's grant tables** | The tables came with the [chunked downloads](grant-downloads.md), after the first attempt. TLS has already authenticated the sender. |

A network task reports each urgent decision to the attester, as a weak reference. The ledger's thread drops the last strong one after it has sent deadlines that cover the
decision. So no message can be overtaken, and none needs an acknowledgement. Only while the ledger has been silent for 3 s does the attester search its tables, once a second.

- **A decision that waits for the sender's quota or window** hides those behind it, so it stops every site that its sender may change.
  One console poll filled that quota, so urgent decisions now have slots of their own, 1,024 for each operator.
- **A gateway's repairs** went to the ledger too, and the 65th would have blocked its connection. Only the first subscription goes there now.
- The attester cannot see whether a decision has already applied, or whether its signature is valid. Either costs a site only while a disk is blocked, and only
  at the wish of an operator who could revoke all its robots.

## Why it is safe

| Promise | Argument |
|---|---|
| P1, P3, P4 | They follow from R1 and R2, and not from R8. A blocked replica attests its newest durable header, and signs no receipt for a later block. It is a lagging replica, and the formal model lets all five correct ones lag for any time. |
| R11 | It has published no closing, so it is not among the five that end the epoch. |
| R7, steps | The attester sees a step by itself. It may miss its peers' clock replies, as a partitioned replica always could. |
| R7, restarts | The highest attested time is not stored meanwhile, so a restart can hide a longer backward step. That revives only leases of a header that no acknowledged decision has replaced: three correct signers of a later receipt have stored their time since. |
| R8 | It holds for each revocation that an operator sends to the replica, which a client does to all. |

R8 lost one case: a blocked replica does not fetch a revocation that only its peers hold. Those stop the site by themselves if three are correct.

## Results

`qlease-chaos` with 100 robots in two sites for 20 s. An admission blocks three replicas in `slow_sync` for 13.5 s. Each cell is the time without a lease in one run.

| Case | Before | After |
|---|--:|--:|
| No revocation, each site | 40% | 0 |
| A revocation 1.5 s later: its site | 42% | 33% |
| The other site | 41% | 0 |

Trust in that robot ended 5.75 s after the submission instead of 4.0 s. That is R8's deadline plus one lease, as in any other stall of consensus.
