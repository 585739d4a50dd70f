# Proposals, and consensus on a saturated link

## Problem

At 1,200 decisions a second, proposals waited in the pacer for bulk data, and blocks of 480 decisions capped the rate at 1,920. At 5 Mbit/s, a
replica that was slightly behind its client fetched the same decisions from the proposer, from announcing peers and in whole blocks.

Figures are single runs of `benchmarks/run decisions` with two Byzantine replicas. "Loaded" means a host with two to six times more
runnable threads than cores; the others ran on an idle 32-core machine.

## What a proposal contains

| Option | Assessment |
|---|---|
| Everything pending, named by digest after 30 ms (before) | Age says nothing about a slow peer. One different signature costs the whole block. |
| A proposal for each peer, with what that peer has not reported | Reports trail by a round trip, so most copies would be duplicates. Not built. |
| Only what a quorum has reported, named by a hash over the signatures (chosen) | Bulk decisions already worked so. Reports cost 7% of the client's bytes. |

The oldest decision of each queue needs no quorum, so a single revocation waits for no report: a median of 831 ms, against 827 before.
The quorum is per decision and not per block. Replicas that receive a backlog in different orders can therefore all lack a part of
one block. That costs about four rounds after a loss of quorum, and is probably why recovery takes 14 to 16 s where the link needs 7.

## Each change on the slow link

500 revocations in 1 s at 5 Mbit/s in both directions. The figure is the slowest acknowledgement of a second operator.

| Change | Without | With |
|---|---|---|
| Pace all client traffic, not only large frames | 3.6 s; loaded 4.5 and 4.9 s | 2.0 s; loaded 1.7 s |
| Propose what a quorum holds | 2.9 s | 2.0 s |
| Vote timeout of 250 instead of 100 ms (loaded) | 2.3, 2.5, 2.5 s | 1.8, 1.9, 2.1 s |
| Block sync by hash | 2.0 s | 2.0 s |
| Skip a proposer that has signed twice | 2.0 s | 2.0 s |
| The last one together with certificates only for the peers that need them (loaded) | 4.1 to 8.9 s, up to 23% slowed | 2.3 to 6.0 s, up to 4% |

Block sync by hash is for long round trips, where a replica fetched whole blocks for up to 1.9 s. Skipping matters only in runs
in which a Byzantine replica has become the proposer.

I expected duplicate decisions to be the whole problem. A trace of bytes by message type showed otherwise: once a round had failed, round
certificates alone took almost half of every link, since each of seven replicas sent five signatures to six peers every 250 ms. Polkas were also
announced in rounds that then committed. Sending a polka only to the next proposer broke two latency tests, so
it still goes to every peer that lacks it once the round has really failed.

One of twelve runs on the idle machine slowed robots, as did two of nine on the loaded one. In the one trace of such a run, nearly all
traffic stopped for a second. I did not find the cause.

## Throughput

At an offered 5,000 decisions a second:

| Change | Without | With |
|---|---|---|
| Blocks of 3,840 instead of 480 decisions | 1,770 a second | 4,810 |
| Verify once, on a network thread | Ledger thread 84% busy | 61 and 67% |
| One task admits a client's waiting decisions | 3,200 to 3,800 a second | 4,820 and 4,890 |
| No pacing of small client frames (rejected, see above) | p99 2,179 ms | 1,835 ms |

I first blamed the pacer and then the operator's CPU quota for the limit near 3,500. It was a lock convoy in my own window.

The ledger thread now takes about 130 us for a decision, which limits a replica to about 5,500 a second. Its profile is flat: 19% in the
allocator, 10% in SHA-256, 8% in copies and 8% in comparing keys. A block is decoded or copied about six times. On a 150 MB/s disk
the thread also waits for two writes of each block. Reaching 10,000 needs execution and storage beside consensus, shared
decisions in place of encoded payloads, and another allocator. None was tried.
