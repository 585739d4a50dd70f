# What a start costs on the radio

## Problem

`rolling-restart` restarts 64 agents of one access point every 2 s, on a quarter of the channel. It limited the fleet for 28 to 54% of the time, and a start took
up to 8.5 s. On an idle channel a start costs 6.7 ms in 44 frames: two handshakes, quorum time, a certificate and the first proofs.

## What a trace of one robot showed

- Gateways pushed its neighbours' proofs and grants to it before it had a lease with which to verify them: 25 frames and 12 kB.
- The queue delayed each welcome by over 150 ms, so both hellos and welcomes were sent twice.
- All 64 time certificates left at once and overflowed the queue. After 1.5 s the robots started again with new nonces.

## Changes

Virtual time, two Byzantine replicas, seeds 11 and 12.

| Change | Limited when steady, % | In the incident, % |
|---|--:|--:|
| None (seed 11 only) | 28 | 33 |
| No push to a robot without a site version | 11.1, 6.5 | 10.0, 5.7 |
| The first hello waits 600 ms for its welcome | 6.3, 6.4 | 4.3, 3.1 |

## Spreading the starts

That left 4 to 11%, against a target of 0.25%. The frame log of one access point showed that its queue was full for 2.5 s after each batch, and that admission
then shed the proofs of all 80 robots. The starts themselves were only half of the load:

| Airtime for each restart | Before, ms | Now, ms | Least for these formats, ms |
|---|--:|--:|--:|
| Cookies, handshakes and their polls | 2.1 | 1.6 | 1.6 |
| Quorum time | 2.2 | 1.2 | 1.1 |
| First lease | 1.3 | 1.3 | 1.3 |
| Paths of 15 neighbours, once the simulator stored the table as an agent does | 3.4 and more | 0.1 | 0.1 |
| Neighbours' requests to the absent robot, and their pushes, on all access points | 15 | 8 | 0.3 |

The first four rows are sums over single traces. The last is the excess of extra syncs and pushes over `tenth-of-radio`.

| Change, on seeds 1 and 2 | Limited when steady, % | In the incident, % |
|---|--:|--:|
| The simulator keeps only the agent's stored table | 5.4, 6.1 | 3.9, 6.8 |
| [Large fragments](lease-update-size.md#large-fragments) | 5.4, 2.5 | 5.9, 1.7 |
| Gateways spread the starts over 1.5 s | **13, 7.4** | **18, 18** |
| The four changes below, measured only together | 0.0002, 0.0009 | 0, 0.0003 |

**Spreading alone made it worse.** A robot that waits is absent for longer, so its neighbours' proofs expire, and they ask it every 100 ms. Those pushes took 45% of its
access point.

- A gateway pushes only once a second to a robot that has missed a sync and ignored two retransmissions.
- The poll that confirms the session fetches the changes of the stored table. The lease follows at least one time batch later, so its headers have that
  table's root. With the lease itself the changes would be newer than the certificate in half of an incident's starts.
- The welcome has the cookie. A separate one cost a frame, and a round trip whenever the welcome overtook it.
- "Pending" postpones the request to the second gateway, which had the replicas sign most nonces twice.

A gateway assigns the delays 50 ms apart, from a count over its whole site, because it does not know a robot's access point yet. The robot scales its delay by the queue
that its first round trip shows. Without that, 201 robots on an idle link needed 2.1 s instead of 0.6, and `cold-boot` was 1.8 to 2.0% degraded.

Agents also write the table every 60 ms for each grant instead of every 600 s. That is the same 0.9 kB/s for 10,000 robots, and leaves a site of 640 under a minute of changes.

| Not built | Why |
|---|---|
| Stored session keys | They save 0.7 ms, but would make [one forged first contact](bugs/forged-notices-end-trust.md) last for ever. |
| Pacing time certificates at the gateway | The wait counts against the robot's time bound, and the hellos alone fill the queue. |
| A random delay for every start | It slows a single robot's restart for nothing. |

## Restarts among short contacts

`many-conditions` fell from 35 to 49% limited to 3 to 8%, and **still misses 0.25 and 1%**. Seeds 1 to 5, when steady:

| Variant | Limited, % | Airtime, µs |
|---|--:|--:|
| As it is | 3.5 to 6.6 | 1,940 to 2,000 |
| Without the restarts | 0.04 to 0.07 | 1,070 to 1,130 |
| Without loss and roaming gaps | 0.6 to 1.9 | 1,660 to 1,690 |
| With notice, contacts and changes as in `rolling-restart` | 0.03 to 0.26 | 1,170 to 1,310 |
| Requests back off after 4 timeouts instead of 28 | 3.1 to 4.2 | 1,750 to 1,830 |
| Starts spread over 3 s | 5.8 to 6.5 | 1,880 to 2,020 |
| Backoff from the first timeout, and starts over 2 s | 1.0 to 3.0 | 1,630 to 1,710 |

I had blamed the retransmissions to absent peers, but they are a tenth of the airtime. The starts do not fit. A robot learns of its contacts only when it starts,
so for two seconds it has no notice. A start then takes about 8 ms: 4.7 up to the lease, and the rest for proofs. For 64 robots that is 510 ms, and a quarter of their
channel has 500 ms between two batches. With 4.7 ms alone, the starts and the syncs of 80 robots would take 95% of it.

No variant was kept. Backoff from the first timeout gives up the repairs that a roaming gap needs, and a longer spread only moves the delay to the restarted robots.
