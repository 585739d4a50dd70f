# What a site change costs a robot

## Problem

With [delegated keys](delegated-keys.md), a robot downloaded about 4,000 bytes in four fragments at each renewal after a change of its site.
That was a third of its airtime.

All figures are from `tenth-of-radio` in virtual time, with 320 robots, the whole channel and two Byzantine replicas, on seeds 1 to 3. A frame
costs 100 µs, and a byte 0.16 µs. A fragment has 40 bytes of headers.

## Breakdown and roofline

| Bytes of one update, steady | Before | Now | Least |
|---|--:|--:|--:|
| Five signatures | 3,330 | 3,330 | 3,330 |
| Their anchors | 160 | 0 | 0 |
| Their other fields, and the update's | 96 | 25 to 60 | 17 |
| Two headers with one removal each | 88 | 88 | 68 |
| The robot's grant, proof and previous hash | 385 | 60 | 58 |
| **Sum** | **4,060** | **3,500 to 3,550** | **3,473** |
| Frames besides the sync's reply | 4 | 3 | 3 |
| Airtime, µs | 1,075 | 880 to 887 | 875 |

The sums are measured, except the last. The parts follow from the format. In the incident an update has six headers and 3,890 bytes, and 3.01
frames. Each of 8,122 first transmissions had exactly five signatures: gateways suspend these two Byzantine replicas at their first forgery. Repairs added 3% of requests, for
2% of downloads with a lost frame.

A robot downloads only at its renewals. So certificates cost at most 440 µs/s however often the site changes: 380 with 50 changes a minute, and 435
with one every 500 ms. Only [multicast](certificate-multicast.md) or shorter signatures can lower that much.

## Each change's gain

| Airtime, µs per robot-second | Steady | Incident |
|---|---|---|
| Before | 1,036; 1,105; 1,184 | 1,456; 1,445; 1,401 |
| Shared parameters, and no anchors | 1,021; 1,094; 1,167 | 1,445; 1,438; 1,396 |
| That, and the last fragment in the reply | 998; 1,059; 1,126 | 1,436; 1,416; 1,363 |
| That, and only the changed siblings instead | 991; 1,034; 1,104 | 1,440; 1,421; 1,369 |
| **All three** | **974; 1,028; 1,093** | **1,398; 1,398; 1,348** |

The changed siblings alone usually bring an update under three fragments. The last fragment in the reply keeps it there in an incident, and lets one
replaced signature travel without a frame of its own.

An update with changed siblings depends on the robot's version, which the gateway discards after 3 s. So its object ID has a flag: otherwise a
repair could join fragments of two encodings.

With blocks 90 ms apart instead of 250, an incident's update had 15 headers on average, and 3.54 frames. Listing removals as short numbers saves
9 bytes a header: 4,094 bytes instead of 4,231, 3.40 frames, and 14 µs/s. The 32 bytes of each root are in the hash chain, and cannot be omitted.

## Large fragments

Datagrams of 1,452 bytes carry an update in two fragments and the sync's reply. Tunnels and cellular links have smaller MTUs and may drop them without notice, so each
download is its own probe: a summary without any large fragment makes the robot ask for small ones, and wait twice as many downloads before the next attempt.
Replies and requests stay at 1,200 bytes, so that evidence always arrives. A probe of its own, as in QUIC, would have cost frames and a timer.

| `tenth-of-radio`, seeds 1 to 5, µs/s | Steady | Incident |
|---|---|---|
| 1,200 bytes | 658, 745, 805, 720, 791 | 882, 900, 899, 894, 917 |
| 1,452 bytes | 627, 700, 755, 681, 749 | 875, 890, 888, 890, 905 |

An incident's update has too many headers for two fragments. A summary that admission has deferred also arrives alone, so it has a flag: otherwise an overload
would have made robots use small fragments just when frames matter most.

## Not built

| Idea | Gain, by arithmetic | Why not |
|---|--:|---|
| Omit each signature's 11 bytes of zero padding | 4 µs/s | Signing is randomized, so sizes would differ between runs, and a seed would no longer determine a simulation. With `experiments/unpadded-signatures`, seed 204 gave 769 and then 768, against 776. |
| Chain values of 16 bytes | 13 µs/s | A second chain format in leases, feeds and each verifier. The salt is 8 bytes and a chain has up to 4,096 steps, so category 1 would also need a wider salt. |
| Tags of 4 bytes | 3 µs/s | A Byzantine replica could search for a collision, and make a whole site repeat its renewals. |
