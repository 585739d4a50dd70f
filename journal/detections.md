# Matching detections to poses

## Problem

A revoked robot that showed a running robot's ID was trusted. Lidars read no IDs anyway, and with unidentified neighbours 48 real agents
needed twice their travel time.

## The rule

A model of 250 to 300 robots compared gates before anything was built. The usual one, which grows with the pose's age, trusted an impostor in up
to 42% of its detections: the impostor hides its victim and inherits the gate. Dead reckoning and ETSI CAM triggers gave 8 to 10%, because a
withheld update looks like no change. A gate that shrinks gave 9 in 4.8 million at four sigma, and none in 3 million at five. That one is built.

Three things differ from the model:

- It assumed that 90% of the localisation variance is common to consecutive scans, which a relocalisation breaks. Tracks now compare scans in a frame
  that follows the robot's velocity, so the localisation does not enter them.
- It added speed times clock error. The bound is convex in the pose's age, so the two ends of the [measured interval](pose-clock.md) give the exact worst case.
- It used the predictor with the least bound. Each is sound, so a detection may pass any of the three.

"Errors within their bounds" needed a definition. Five sigma on each error sum to 0.63 m in the aisles, which leaves no gate. Seven errors of 1.8 sigma
each sum to at most five combined sigma, so that is the hard bound. The property test puts every error on it. It fails without any one of the three
acceleration terms, with two sigma, and with the better end of the interval. With the gate disabled, the checker counted 15,479 violations in 5 s.

Tracks also need the separation itself to be true. With 1.3 m declared for robots of 0.7 m, half of the impostors' detections were trusted, and a track that
began at an impostor followed it to 1.39 m from the peer. So the separation is one of P6's assumptions, and a policy can raise it only to the robot's own limit.

## The neighbour's zone

A robot that was admitted only to the aisle slowed a robot in the lift that it passed. Now a peer that lacks the observer's zones is also trusted if it has
every zone within the error bound of its detection. Requiring those zones of every peer would cost a map look-up for each detection, and would slow
observers whenever a neighbour drives near a zone that it lacks. A call that names a zone keeps asking about that zone, because a lift relies on that.

## Introductions

The first runs over the real exchange limited robots for 1.0% of the time in aisles and 6.3% on the grid, against 1.5 and 0.7 with an ideal carrier. Nine
in ten failures on the grid had no pose at all. Two guesses were wrong: cold grant caches (3.7% after a minute) and the limit of 48 introductions (no change).
The cause was the echo's extra period. In 1.5 s, two robots at 2 m/s² leave their straight paths by 4.5 m, and the margin was 2 m.

| Grid, 12 s from a cold start; each row adds to the last | Limited, % | Airtime, µs/s |
|---|--:|--:|
| Period 500 ms, margin 2 m | 6.4 | 1,593 |
| Margin 4 m | 0.83 | 1,937 |
| An introduction ends once it is omitted, not 1.5 s later | 0.90 | 1,804 |
| Period 400 ms | 0.17 | 1,996 |
| Poses of peers that cannot be near by the next reply are delivered only every 1.4 s | 0.17 | 1,764 |
| Period 333 ms, margin 3 m, and 1 m for that test | 0.17 | 1,779 |

Over 60 s, the last row with a horizon of 1.4 s instead of 1.2 s gave 0.07% at 1,755, and is the default. A period of 286 ms gave 0.09% at 1,865.
In the aisles, periods of 500, 400, 333, 286 and 250 ms gave 0.86, 0.17, 0.05, 0.007 and 0% at 985, 1,082, 1,211, 1,371 and 1,565 µs. A hold of
25 ms instead of 40 changed nothing, because most replies leave earlier.

## A lying gateway

One of two gateways that introduced random peers limited the whole site for 46% of the time, and its robots' traffic cost others their leases. Trying another
gateway while a detection stays unmatched did not help by itself (48%), because robots returned to the liar. Counting over 40 new peers a second as a fault as well
gave 12% over 30 s, and 4% in their second half.

The next attempts ran for 30 s in the aisles on one seed, with the fault from 2 s. Each cell has the limited percentage overall, and after 15 s of the fault.

| Change, each by itself unless it says "and" | False peers | Forwards nothing |
|---|--:|--:|
| None (two builds) | 5.9, 1.4; 8.2, 5.3 | 6.9, 8.0; 6.4, 7.3 |
| An unmatched detection never leads back to a gateway that was left for misses | 9.2, 4.2 | 6.6, 7.7 |
| It changes the gateway after 3 s instead of 0.6 s, if another detection matches | 5.6, 2.1 | 6.9, 7.9 |
| Avoid a gateway for a minute after too many introductions, or one without a proof, and change after 2 s | 4.9, 0.8 | 9.7, 12.6 |
| **Avoid it only for too many, and allow 64 at once instead of 160** (with the copies below) | 0.4, 0.04 | |
| [Gather at one gateway](../experiments/common-gateway-bias), if that lies; if the other does | | 1.0, 0.8; 12, 16 |
| Copy proofs to every gateway for 2 minutes, after two peers lacked them within 3 s | | 3.0, 0.9 |
| The same after one | | 1.3, 0.07 |
| **For 10 s after one, and for 2 minutes after two within 24 s** (ten fresh seeds) | | 2.0 to 2.6, 1.0 to 2.1 |

The guess that better blame would make robots leave a gateway that forwards nothing was wrong. Its own robots hear everyone, and the others cannot
tell it from their own gateway withholding. Copies need no blame, but add up to 45% airtime while they last. Two minutes after each single loss cost 2% on a healthy
grid and 9% with roaming gaps in only 30 s, so the last row escalates. It costs about 4% with those gaps, and 7% without cached pair keys. A robot sends
no copy while it sees a queue.

Since robots store the grant table, a false index needs no lookup and starts a key exchange at once. False peers then gave 1.7 to 3.7% overall, and at most 0.2% late.

Two later changes, each on seeds 1 and 2 with the fault from the start:

| Change | Before: overall; after 15 s | After |
|---|---|---|
| A gateway that gets no forwarded sync of a robot asks it for copies | 2.1, 2.9; 0.9, 1.4 | 1.4, 1.6; 0.4, 0.3 |
| A list with too many new peers is refused whole, if the robot can change its primary | 8.7, 7.0; 0.4, 0.3 | 3.8, 3.6; 0.2, 0.2 |

The request waits for the robot's idle sync, up to 7 s, and most of the remainder is in that time. A timer for each robot at the gateway would shorten it.

## Cost of a call

The library first encoded and sent each scan in the caller's thread. With 20 detections, the median was 80 µs at 100 calls a second on shared cores. Now
the caller only copies the scan, another thread polls for it every 20 ms, and earlier scans are replayed only when a new pose does not match by itself.
That gave 25 µs, but on a core of its own and with link-time optimization, so the gains are not separated. At 1,000 calls a second the median is 7 µs,
so the rest is probably cold caches. Other load was a wrong guess: at 10 calls a second, busy cores gave a p99 of 68 and 72 µs, and idle ones 65 and 87. [cold-detection-call](cold-detection-call.md) continues this.
