# Returning attestations to UDP

## Problem

P5 [still failed](promise-check.md#why-p5-failed) on links with a queue of 50 ms. We suspected bursts of signed time and of fragments.
Packet logs showed that the busy sites received almost no fragments: their attestations were on TCP.

When six sites are created, a replica sends 42 kB at once, and again for each round of repairs. A queue of 8 kB drops all
four fragments of most attestations. The gateways took that for a small MTU, and used TCP for 60 s.

## Options

1. **Start that delay at 2 s, and double it to 60 s until a fragment arrives (chosen).** A path that drops all large datagrams
   now fails five more retries in about its first minute.
2. Also pace the replica (`experiments/feed-repair/pacing.patch`). After a repair, attestations beyond two wait for a later tick,
   up to 150 ms, and twelve gateways' time replies are 25 ms apart.

The runs used network namespaces, kernel TCP, two Byzantine replicas, 0.5% loss and 85% of the check's link rates, with a tenth of its robots.
The generator was never late. The figures cover the first 10 s.

| Product | Renewal p99, ms | Worst site | Fragments of one replica, kbit/s | Fragments dropped, % |
|---|---|---|---|---|
| Before | 182, 171, 231 | 247, 206, 266 | 73, 49, 105 | 6, 9, 11 |
| Option 1 | 182, 161, 170 | 225, 198, 195 | 249, 197, 249 | 12, 7, 12 |
| Option 2 | 204, 202 | 230, 369 | 255, 221 | 3, 6 |

Option 1 keeps attestations on UDP. Its gain in latency is within the spread of the runs, and the old code met P5 here too.
It raised TCP's drops from 3 to 4% to 4 to 8%. Pacing dropped fewer fragments but did not lower the p99.

## Failures

- I wrote the pacing before I read a packet log, so its first runs had almost nothing to pace.
- About fifteen runs on busy cores measured the generator's lag of 7 to 73%, with a p99 from 385 ms to missing renewals, in every variant.
- With all 4,000 robots, consecutive runs gave 220 ms before and **242 ms with option 1** (generator late for 1.0 and 1.8%). An earlier run of option 1 gave 193 ms.
- Nothing ran on separate hosts. Repairs on a TCP route are still redundant.
