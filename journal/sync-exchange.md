# One sync a second

## Problem

A robot sent about ten frames a second, and each costs 100 µs before its first byte. Batches, deliveries, renewal requests, probes, margin
renewals and keep-alives each had their own timers. Proofs shared frames only if neighbours used the same gateway, so robots voted on one,
and a failover moved the whole site. Announcing a contact early saved nothing. Nothing could carry a position.

All figures are from virtual time with two Byzantine replicas, on seeds 1 to 3 unless stated.

## Design

[The protocol](../docs/protocol/sessions.md#syncs) has one scheduled sync and one reply in each period. Gateways forward proofs to each other,
so each has every inbox, and a robot picks its gateway alone. The lease's download keeps its own module, whose retries are the sync's.

| Figure | 0.4.0 | Sync |
|---|--:|--:|
| `tenth-of-radio` with 320 robots on the whole channel, FN-DSA-512: steady airtime, µs per robot-second | 2,035 to 2,253 | 1,036 to 1,193 |
| The same in the incident | 2,639 to 2,657 | 1,333 to 1,361 |
| The same with ML-DSA: steady; incident | 2,773 to 3,294; 3,929 to 4,059 | 1,688 to 2,200; 2,292 to 2,308 |
| With FN-DSA-512 on 20% of the channel: steady limited time, % | 3.8 to 51 | At most 0.004 |
| On 10% | 100 | 99 |
| `incident` with 280 robots and no announcements: steady; incident airtime | 1,944 to 1,999; 2,952 to 3,303 | 1,647 to 1,724; 2,203 to 2,489 |
| Its steady limited time, % | 3.67 to 3.96 | 3.79 to 4.09 |
| `overload`: degraded; without a lease, % | 91 to 99; 33 to 45 | 54; 28 to 31 |
| `cold-boot`: degraded, % | 9.1 to 9.5 | **11.7 to 13.5** |

`cold-boot` is worse: its key exchanges end 0.3 s later on a channel that they fill. The cause is not known.

## Options

| Question | Tried | Result |
|---|---|---|
| Is a retry the same sync? | Always | Behind a queue, each needless retry fetched the inbox and its grants again. `slow-radio` had 0.6% degraded time on seeds 4, 7 and 8, where 0.4.0 has 0.02 to 0.05. |
| | **The first retry, then one in 300 ms; the others are polls** | 0.01 to 0.06%. With the longer margin below, one of ten seeds of `lossy-jitter` had a renewal p99 of 313 ms, and 250 ms removed that. Both were reverted. |
| When does a silent robot stop retrying? | After 400 ms | `lossy-jitter` had a renewal p99 of 541 ms, because a burst of loss lasts for frames and not for a time. A gap of 600 ms ended trust. |
| | **After 1.1 s and 12 requests** | A silence costs up to 25 frames once, and then one a second. |
| How fast are retries? | Three round trips, doubling after the first | 272 to 375 ms in `lossy-jitter`, and no gain on a congested radio |
| | One round trip of at least 15 ms | 274 to 328 ms |
| | **The lowest recent round trip, at least 12 ms, after a recent miss only** | 248 to 283 ms. Without that condition, a sudden queue got 20 retries. |
| Who knows of roaming gaps? | Nobody | `early-contacts` had 0.06 to 0.2% degraded time, against a limit of 0.01. A robot alone sees a long gap only every 40 s. |
| | Gateways count syncs whose first arrival is late | Up to 0.08%: too few samples to keep the advice on. It did not help a congested radio either. |
| | **Gateways count late retries** | At most 0.01%, for two syncs a second on such sites. Polls among their retries gave 0.024% on seed 1. |
| | Also full retries every 35 ms, and 1.3 s of margin instead of 60 ms and 1.15 s | Over the limit on four of seeds 1 to 12 (at most 0.023%). A period of 400 ms or more margin alone was no better. |
| | Also 1.5 s of margin, which a queue in half of the round trips cancels instead of a quarter (reverted) | At most 0.001% on eleven of seeds 1 to 12, and 0.0146% on seed 8. The short queues of a busy radio had cancelled the margin. |
| Where does a request's first retransmission go? | To the same gateway, if the other has had more misses | `withholding-gateway` had 0.15 to 0.3% degraded time, because one old miss kept robots at the faulty one. |
| | **Always to the next, and a change of gateway fetches the inbox at once** | At most 0.01% |
| What does a slow gateway cost? | It is left after two misses | On a dense access point, the renewal p99 was 406 to 432 ms on seeds 7 and 8, where 0.4.0 has 190. |
| | **After one, if it is four times as slow** | 88 to 116 ms. Seed 4 has 672, and 590 in 0.4.0. |
| Where does a key exchange start? | At each robot's primary | Both gateways sent both public keys. `cold-boot` had 14 to 19% degraded time. |
| | **At the lowest address** | 11 to 15%. Starting exchanges faster gained nothing. |
| What does a robot do without a lease? | It asks its peers as usual | On 15% of the channel, robots lacked a lease for 26 to 82% of the steady window. |
| | Behind a queue it asks for nothing, and retries wait up to 600 ms | 9 to 21%. But recovery from a stall took 490 to 670 ms on three of twelve seeds. |
| | **The same, except in a stall** | 130 to 140 ms on those seeds |

Proofs have 8-byte tags, 16 bits of time and a 4-byte nonce. A nonce of the time alone would save four bytes, but a restart or a backward
clock step can repeat a time. A shift that could postpone the schedule would break P5, so gateways align robots by advancing them.

## Bugs that the runs found

- A peer kept the notice of a revocation although it had verified the reinstated robot's grant, and distrusted it until its next lease.
  0.4.0 has the same code, but its second gateway usually hid that. A later grant now ends the notice.
- A revoked robot sent its syncs only to its primary. If that was dead, a reinstatement took seconds longer.
- Late replies from a standby gateway were not counted, so a few short gaps made a robot doubt that session for 4 s, and left it with
  only a withholding gateway.

## The longer roaming margin was reverted

With 1.5 s of margin, a dense access point degraded in an incident after a failover. Eight combinations of the four constants ran
against four tests: that failover, stall recovery, early contacts and jitter with loss. The five with a longer margin failed the
failover (2 to 11% degraded), and two others failed early contacts (0.012 and 0.025% against 0.01%). Only the earlier values passed all four:
1.15 s of margin, retries every 60 ms, a full retry every 300 ms, and a queue in a quarter of the round trips.

They were selected on the tests' own seeds, and the roaming limit is exceeded on other seeds (see above). Roaming margin and
capacity conflict, and constants do not resolve that.

## Left to do

[Admission](admission.md) has since replaced the timers above.

Of about 1,030 µs/s with announced contacts and FN-DSA-512, the syncs and their replies take about 370, certificates 330, the grants of first
meetings 160 and extra syncs with their pushes 150. A contact outlasts its neighbour by 2 s, which is a quarter of the proofs.

The radio still collapses at about 15% of the channel. There, grants that are sent again take twice their usual airtime, so the grant table
should come before admission.
