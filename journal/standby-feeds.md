# Seven correct replicas on a thin uplink

## Problem and limit

`thin-uplink` met its targets only because its two Byzantine replicas get suspended. With seven correct replicas and 1%
loss, the burst's p99 was about 700 ms. The arithmetic, for two gateways on 2 Mbit/s at four versions a second:

| Feeds | One version fills the link for | Load, with chain values | Both with parity |
|--:|--:|--:|--:|
| 7 | 164 ms | 86% | 225 ms, 110% |
| 5 | 117 ms | 61% | 160 ms, 79% |

A lease ages while a version crosses the link, and delay and radio add about 60 ms. So five feeds can reach about 175 ms,
or 220 ms with parity. A time batch costs nearly as much as a version.

## Options

Fewer versions would lengthen acknowledgements, and shorten no version's transfer. Fetching each signature once for the
site would halve the load, but each gateway would then depend on the other. Neither was built. Instead, the two feeds
beyond a quorum go on [standby](../docs/protocol/feed.md#congestion). The p99 in ms, in virtual time without neighbours, seeds 1 to 3:

| Design | 0 Byzantine, no loss, burst | 0 Byzantine, 1%, burst | 2 Byzantine, no loss, steady | 2 Byzantine, 1%, steady |
|---|---|---|---|---|
| No standby | 287, 266, 270 | 782, 688, 844 | 197, 158, 196 | 311, 197, 218 |
| Silent for 2 s after a queue | 180 | 360, 287, 295 | 181 | 406, 309, 473 |
| Silent for 60 s | | 270, 248, 261 | 330, 270, 338 | 483, 303, 358 |
| Silent for 600 ms after a version | 201, 209, 217 | 328, 293, 332 | 174, 145, 189 | 338, 226, 253 |
| The replica defers each attestation | 213, 196, 201 | 262, 248, 266 | 197, 248, 196 | 175, 257, 208 |
| Also spaced time requests (chosen) | 171, 173, 180 | 226, 221, 232 | 131, 113, 143 | 155, 164, 177 |

Silent feeds must fetch signatures just when an attack fills the link. A standby that follows a version misses the start of a
burst. Deferral avoids both. The remaining peaks were time batches, which I had taken for a minor cost.

Ending the standby at the first lag of 100 ms failed too: a retransmission between replicas looks the same, and the extra
signatures sustained the queue. A limit of 200 ms alone turned the 360 into 262. A lag must now last, so the limit stays at 100 ms.

In real time with neighbours, one run each, steady and burst p99 were 109 and 182 ms with no Byzantine replica, and 159 and
185 ms with two.

## Costs

- Two active replicas that stop signing in a burst delay leases by about 390 ms, once, and by 445 ms with
  `intermittent_signatures`. The bursts' p99 were 201 and 254 ms.
- An active Byzantine replica can lag by up to 100 ms unnoticed, and one on standby can ignore the request. Neither was measured.
- A pause of the gateway looks like a queue. Forcing a standby in `intercontinental` without faults moved the burst's p99 from 142 to 171 ms.
