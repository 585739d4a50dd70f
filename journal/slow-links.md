# Slow links between replicas

## Problem

Behind 20 Mbit/s, a replica received 883 MB of a 100 MB audit log and never finished: six 1 MiB chunks need 2.5 s,
and each was requested again after 2 s. With two replicas down, an import blocked revocations. Every announcing peer and
every proposer sent the slow replica what the client was already sending it.

Kernel figures are from `testing/links/run`: one run each, development builds on four shared cores unless stated.
Virtual figures are from `slow_links.rs` in the deterministic simulation. This kernel cannot add delay.

## Options

Only the chosen ones were built.

| Option | Assessment |
|---|---|
| Longer timeouts | Some link is always slower, and a Byzantine source gets the whole timeout. |
| A second connection for bulk data | Votes leave the socket buffer, but still wait in the link's queue. The ledger sees no progress. |
| One window for all peers | A Byzantine peer's delay would shrink it for all. |
| Credit from the receiver, with a delay-based window for each peer | Chosen. It needs no new connection, and runs in the simulation. |
| A minimum rate for each source | A Byzantine source would send just above it, on a fast link too. |
| Backups that wait twice their own estimated duration | Chosen. The bound uses nothing that the first source claims. |
| Smaller blocks | A revocation still waits for a transfer, and fast imports slow down. |
| Propose a bulk decision only when a quorum holds it | Chosen. |

## Import of 100,000 robots, two replicas down

| Cumulative change | Link, router queue | Slowest revocation | Robot slowed | Bytes / CSV size |
|---|---|--:|--:|--:|
| Previous release | 20 Mbit/s, 50 ms | over 10 s | 13.6 s | 5.86 |
| Credit, backups, quorum before proposal (not measured apart) | 20 Mbit/s, 50 ms | 2.1 s | 0 | 1.07 |
| | 20 Mbit/s, 1 s | 2.2 s | 0 | 0.98 |
| | 5 Mbit/s, 1 s | 11.5 s | 3.2 s | 1.54 |
| The client paces its upload, and its timeouts follow progress | 20 Mbit/s, 50 ms | 2.3 s | 0 | 0.98 |
| | 20 Mbit/s, 1 s | 1.8 s | 0 | 0.98 |
| | 5 Mbit/s, 1 s | 1.7 s | 0 | 1.12 |

The last three rows also include the changes below. Pacing needs `TCP_INFO`, and so two `unsafe` blocks.

## Single changes, in virtual time

| Change | Case | Before | After |
|---|---|--:|--:|
| No fetch while an upload progresses | Bytes from peers in a 5 MB import | 4.0 MB | 0.5 MB |
| No doubling for three round trips after a queue | Longest queue at 5 Mbit/s and 200 ms | 802 ms | 355 ms |
| A proposal waits for a bulk decision in transit | Two replicas announce an import and do not vote; 5 Mbit/s | 15.2 MB, revocation in 4.3 s | 9.5 MB, 3.9 s |
| Bulk decisions yield by elapsed time, not by round | The same | 3.9 s | 2.8 s |

## Wrong guesses

- The proposer's round is stale when it builds a payload, because one step both changes the round and proposes.
- We expected missed epochs to overload the slow replica's downlink. After that was fixed it still never recovered: for
  each epoch that it replayed, it sent every peer eight changes.
- Doubling block responses to 2 MiB should have lifted utilization at 20 Mbit/s and 200 ms above 70%. It went from 63% to
  65% for 18 MB, and a 32 MB snapshot reaches 61%. The round trips of recovery and of opening the window dominate.
- Block sync keeps its last source. We guessed that on a fast link this peer exceeds its third of the ledger's thread.
  Rotating sources there gave 1.8, 1.9 and 1.7 s against 1.9, 1.6 and 1.7 s, so we reverted it.

## Fast links are slower than in the previous release

Seconds for 100,000 robots at 10 Gbit/s, with release builds that ran alternately.

| Build | Import | Catch-up by blocks | Empty disk, 200,000 robots |
|---|---|---|---|
| Previous release | 3.8, 3.5, 3.5 | 1.4, 1.2, 1.8 | 2.3, 2.0, 3.2 |
| With these changes | 4.5, 4.2, 5.7 | 1.9, 1.6, 1.7 | 2.7, 2.6, 2.6 |
| Shortly before them, one run | 5.8 | 1.3 | 2.4 |

The import's loss seems to predate this work; block pacing and smaller blocks are candidates. About 0.4 s of each
catch-up is probably due to the segments. Neither was profiled. Without block pacing, a development build on a
busy host took 5.0, 4.6 and 7.4 s against 4.5, 4.7 and 5.0 s with it, so pacing is probably not the cause.

## Robots many epochs behind

A robot 300 epochs behind needed 88 s, because the gateway's reply limit allowed two changes a second. A proof that skips
epochs would need keys that R11 erases, so the robot still downloads 31 kB for each. Requests in a closed epoch now have
their own allowance, which alone gives 0.7 s on loopback. The robot also asks for the next change without awaiting a
refusal. That halves its round trips, and was not measured on a radio.

A new gateway took 64 earlier changes from each replica, 14 MB ahead of its first attestation, and could not serve older
ones. It now takes two, and fetches others once when a robot asks.
