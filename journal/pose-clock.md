# Dating a peer's pose

## Problem

A pose is useful only with its time: at 4 m/s, 100 ms are 0.4 m. Wall clocks may be 250 ms off, or anything after a fault, and an
unnoticed offset shifts the prediction to where an impostor can stand. P6 must not rest on that, nor on a gateway.

## Options

| Option | Width of the interval | Outcome |
|---|---|---|
| Wall clocks | 1 s for a pair | Closes every gate, and is unchecked |
| Quorum time (R7) | About 200 ms | Sound, but uses up the whole gate at speed |
| The gateway's time, or its statement of how long it held a pose | A few ms | Untrusted |
| A request and an answer for each new peer | Two radio round trips | Four to six frames for each introduction; not built |
| **Echoes in the proofs that robots send anyway** | The least delay in each direction | Chosen: 4 bytes a proof |

The echo's width includes the time for which the gateway holds a reply, so sending must be aligned. Unaligned, one direction waits for
most of a period. An ideal carrier in the simulator (1.6% loss, 500 ms period) showed what the width costs:

| Hold, and error in either direction | Limited in aisles, % | On the grid, % |
|---|--:|--:|
| 60 ms, 10 ms | 1.43 | 0.75 |
| 35 ms, 30 ms | 1.47 | 0.70 |
| 60 ms, 60 ms | 2.74 | 1.36 |

So 10 ms were not needed, because the matcher takes the exact worst case over the interval. The gateway releases a reply as soon as it has
the neighbours' poses, and nearly all intervals in the simulator are then under 50 ms wide.

## Restarts

A retained bound is false once either clock restarts, and a suspend is measured only to a second. An ID of the clock in each proof
would cost 4 to 8 bytes. A random origin costs none: a bound from another origin is accepted only if it falls inside the measured interval,
once in 4 million for one of 1 s. That is rarer than an error beyond five sigma.

## What failed

- Bounds first expired after 10 s. A property test found that a bound which stayed the least for that long cost a pose. Widening by the
  drift already makes an old bound harmless.
- The first proof in each direction has no echo, so a peer must be introduced one period earlier. [detections](detections.md) has the cost.
