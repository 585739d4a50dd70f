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

## What remains

The target is 0.25%. The scenario starts all 80 robots of an access point within 2.5 s, which takes 21% of the channel at today's cost, beside 7% for the syncs. So it cannot fit
a quarter until a start is cheaper. Storing the session keys would save the handshakes, about a third. The gateway could also pace time certificates as it paces
lease certificates.
