# How often a site changes, and how replicas switch

## Fewer versions

One version sends 14 signatures of 2.7 kB to a site: 150 ms of a 2 Mbit/s uplink. Blocks could follow each other after
25 ms, or at once under a Byzantine proposer.

| Option | Result |
|---|---|
| The attester skips versions by its own timer | Replicas skip different ones, so none may get five attestations. Not built. |
| It skips by a rule over the log | Blocks have no time, and a burst's last version still needs a timer. Its wait adds to the wait for a block, and older replicas attest every version. Not built. |
| Replicas vote on at most four site-changing blocks a second | Chosen. Every version is attested, robots get fewer headers, and three upgraded replicas enforce it. |

With 500 revocations in 5 s on `warehouse` (virtual time, 700 robots, seed 1), this change alone moved the
acknowledgement p99 from 865 to 1,055 ms, and the burst's renewal p99 from 86 to 82 ms. The limit also applies on `lan`, where
a burst's p99 can no longer be under 700 + 250 ms. It caps throughput at 2,048 decisions a second.

## The overlap

[A later entry](header-changes.md) makes this the only mechanism.

With datagrams, the burst of `intercontinental` still had a p99 of 317 ms in real time. Replicas commit at different times, and a
lease ages from the first commit to the last. So a replica now signs the new header at once and continues the old chain.
Burst p99 in ms, in virtual time:

| Overlap | 0.1% loss | 1% loss |
|---|---|---|
| Twice the round trip, at most 200 ms | 237, 176 | 360, 317 |
| Until all peers report the block, at most 500 ms, in the event queue | 228, 272, 174 | 212, 201, 191 |
| The same, beside the queue (chosen) | 173, 170, 391 | 177, 178, 186 |

In the queue, a lost heartbeat held the next header back. I first blamed missing parity for that, and then blamed the
overlap for the 391, which was [missing parity](feed-datagrams.md#when-to-send-parity). A trace settled it.

The receipt delay starts after the overlap. On separate hosts, the burst's acknowledgement p99 was 1,409 against the
released 1,622 ms with 0.1% loss, and 2,228 and 2,015 against 1,868 ms with 1%. Below round trips of 75 ms there is no overlap.

The checker reported one P2 violation on the way. Its observer had not pooled an overlap value that preceded the next
header's attestation.

## The interval

| Measure of load | Against |
|---|---|
| A replica's own subscriptions or send queue | Replicas would differ, and their ticks with them. |
| The median of the replicas' reports | A new message, and hysteresis |
| Registered gateway keys (chosen) | Unused keys count, and a cluster with open feeds and no keys keeps its configured interval. |

The slowest hosts so far sent 20,000 packets a second ([scale.md](scale.md)). Chain values get 13,000. Parity is limited to
4,000 and overlaps to 2,500, because overload causes the loss and delay that turn both on. These shares are arithmetic.
