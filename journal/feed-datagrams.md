# Feeds on lossy links

## Problem and limit

With two Byzantine replicas, a lease needs all five correct feeds. In `intercontinental`, the farthest is 112 ms away, so
the p99 cannot be under about 112 + 25 (the interval) + 35 (radio) = 170 ms. A lost TCP segment stalls that feed for
450 ms. At 40 segments a second, that is 1.8% of the time with 0.1% loss, and 16% with 1%. Two gateways that share their
feeds are both stalled for 0.03% and 2.7%, so arithmetic predicts that sharing passes only the first case.

## Options

Worst site's p99 in ms, in virtual time without neighbours, seeds 1 to 3. All rows have the paced versions and budgets.
The first has no overlap ([site-versions.md](site-versions.md)), because a gateway requests it with its datagrams.

| Design | 0.1%, steady | 0.1%, burst | 1%, steady | 1%, burst |
|---|---|---|---|---|
| TCP only (UDP blocked) | 473, 418, 424 | 457, 504, 440 | 586, 569, 573 | 586, 594, 590 |
| TCP with ideal sharing, in the simulator | 170, 173, 172 | 172, 177, 175 | 403, 385, 375 | 807, 477, 590 |
| TCP with sharing in the gateway core (`experiments/gateway-sharing`) | 170, 172, 168 | 175, 175, 244 | 442, 377, 305 | 786, 565, 778 |
| Datagrams (chosen) | 171, 170, 170 | 175, 174, 174 | 171, 171, 172 | 177, 178, 186 |

The last row's 1% runs preceded the round-trip rule below. I did not find out why sharing's worst burst exceeds that of
plain TCP. Datagrams also serve a lone gateway, need no addresses of other gateways, and save the replica an incoming
acknowledgement for each value. QUIC was not built: a signature exceeds its datagram limit, so fragments and parity were
needed anyway, and these datagrams need no encryption.

On 11 separate hosts with the kernel's TCP and UDP (MTU 1,500, tunnels that add the delay and loss, development build,
neighbours on), seed 1. The order was new, released at 0.1%, then new, released, new at 1%.

| Build | 0.1%, steady | 0.1%, burst | 1%, steady | 1%, burst |
|---|--:|--:|--:|--:|
| 4a2836b | 283 | 438 | 420 | 627 |
| 2a71ca0 | 165 | 176 | 176, 168 | 185, 181 |

## When to send parity

An attestation as four datagrams costs 40% more than on TCP. Sending it both ways would cost 140% more, which no
2 Mbit/s uplink carries. So parity replaces TCP, and only where it is needed:

| Rule | Burst p99 at 0.1%, seeds 1 to 3 |
|---|---|
| After a loss on this feed or on any three | 173, 170, 391. After 55 s, one gateway had seen losses on only two feeds, and then lost a signature. |
| Also from a round trip of 80 ms (chosen) | 175, 174, 174 |

The cost: with seven correct replicas, 1% loss and 2 Mbit/s, the burst of `thin-uplink` fills the link. Its p99 was 696 ms,
and no robot slowed. [Standby feeds](standby-feeds.md) solve that.
