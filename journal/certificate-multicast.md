# Multicast of certificates

## Problem

Every robot of an access point downloads the same five signatures. In an incident that is 440 µs/s each, or 44% of the channel for 1,000 robots.

## Design

A gateway with `multicast_group` sends each attestation of its current certificate in a datagram of its own, for at most one certificate in 100 ms.
A robot keeps the last 20. When a renewal is due, it verifies those of the newest header and lists their tags in its query, so the gateway omits
them as it omits any attestation that a robot holds. Headers, proofs and chain values stay in the reply.

| Question | Options | Choice |
|---|---|---|
| How are losses repaired? | An erasure code, or the lease update | The update. One missed signature fits the sync's reply and costs no frame. |
| When are signatures verified? | On arrival, or before a renewal | Before a renewal. On arrival an incident would cost 1,700 µs of CPU a second, and a stranger could cause more. Now at most ten are verified for a renewal. |
| What if the site has changed again? | Download the newest version, wait for its multicast, or serve the one that the robot holds | The last, if it expires at most 500 ms earlier. Waiting is no fresher, and needs state. |
| Which gateway sends? | An elected one, or each | Each, so a failover needs nothing. It doubles the multicast airtime. |

Safety is unchanged: the robot verifies the same signatures, and an older version's certificate keeps its own expiry.

## The emulator's model

Each access point of the site sends each datagram once, at 6 Mbit/s, on the same channel and queue. It holds it for its next beacon, up to
102.4 ms. Each robot misses 10% independently, besides its usual losses and roaming gaps. It does not model a WLAN that filters multicast or converts
it to unicast. The first costs nothing but the gain. The second sends every robot up to 20 certificates a second, and can overload the channel.

## Measurements

`access-point-1000` in virtual time, with two neighbours that stay for 20 s, on seeds 1 and 2:

| | Airtime, steady; incident, µs per robot-second | Renewal p99, steady; incident, ms |
|---|---|---|
| Without | 489 to 512; 779 to 794 | 81; 92 |
| With | 346 to 350; 436 to 437 | 79; 170 |

The same with ten neighbours, admission and blocks 90 ms apart:

| Contacts | Seeds | Airtime | Degraded, % | Renewal p99, ms |
|---|---|---|---|---|
| Announced 2 s ahead | 101 to 110 | 413 to 429; 675 to 697 | 0; 0 | 128; 281 |
| Announced, with a lag of at most 175 ms instead of 500 | 1 to 4 | 413 to 421; 703 to 713 | 0; 0 | 116; 249 |
| Unannounced, on two access points | 1 | 954; 1,290 | 0; 0 | 113; 243 |
| Unannounced | 1 | Shed | **86; 96** | Missing |

Unannounced contacts take five more frames a second, which do not fit 1,000 robots on one channel with or without certificates: 565 µs beside 330
for the syncs, and up to 120 for the multicast. Holding requests for 200 ms would fit, but by arithmetic leaves 0.7% degraded, against a target of 0.1.
Introductions do not fit either, because poses take 1,240 µs: with `motion`, 87 to 89% were degraded on seeds 1 to 3. In the incident, 89% of
the updates had no signature, and 8% one.

One announced run, whose robots booted over 60 s instead of 15, filled the channel late in the incident. A queue delays the multicast, and
with a lag of 175 ms robots then downloaded whole certificates: 6% lacked a lease, and 17% were degraded. With 500 ms, none lacked a lease and 10% were degraded.

The incident's p99 rises because robots get older versions. Two gateways take 0.4% of each channel with 20 changes a minute, and at most 12%. So it
gains from about 20 robots on an access point in steady state, and from 300 in the busiest incident. It is off by default because of what WLANs do
with multicast.
