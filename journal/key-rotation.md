# Key rotations behind 2 Mbit/s

## Problem

On separate hosts, [rotations slowed](promise-check.md) 5, 44 and 53% of the robots. The emulator's queue never drops, and showed at most 4.8%.
`testing/links/run BINARY rotation` puts a site behind the kernel's 2 Mbit/s limit with a 50 ms queue, a 70 ms round trip and 0.5% loss.
With 300 robots and six rotations, it had 2 slowdowns among correct replicas, and 1,524 with two Byzantine ones.

The main cause was none of our three guesses. A rotation interrupts all attestations, and 400 ms without them ended every suspension.
The Byzantine replicas then filled the link, and could not be suspended again until five others were fresh.

## Changes

Each row adds to the previous one. A cell has the slowdowns and the slowest renewal in ms, for 200 robots in one run of ten rotations.

| Change | Two Byzantine replicas | None |
|---|---|---|
| A proven fault is suspended without a fresh quorum, and outlasts a gap of 2 s | 0; 1,075 | |
| Keep an attestation that overtakes its epoch's announcement | 197; missing | 1; 1,926 |
| Ask two more sources after 1 s instead of 300 ms | 2; 1,595 | 0; 1,216 |
| Serve the last certificate until the new epoch has one | 0; 1,330 | |

Single rotations decide these cells, so the second row shows the variation and no loss. The timeout's gain is clear in bytes: a median of
775 kB in the 6 s of a rotation became 570 kB. The other two changes have no measured gain by themselves.

With 600 robots, runs still had 138 to 304 slowdowns. A rotation puts about 60 kB into a queue of 16 kB at once, so most new attestations
are lost, and then their simultaneous repairs. The robots that wait need about a second to poll and download 44 kB each, so the gap must
stay under about 1.5 s. The seconds from the change to the slower gateway's first certificate, over 50 rotations:

| Repairs | Median | Fifth longest | Longest |
|---|--:|--:|--:|
| As before | 0.84 | 1.54 | 3 or more |
| 35 ms apart | 0.87 | 1.17 | 1.81 |
| A timeout of at most 300 ms | 0.86 | 1.15 | 1.48 |
| Both | 0.89 | 1.17 | 1.97 |
| 35 ms apart, and before the change arrives | 0.99 | 1.76 | 1.86 |
| All three | 0.85 | 1.19 | 1.76 |
| All three, 70 ms apart (chosen) | 0.80 | 1.03 | 1.33 |

Gaps of about 1.75 s remained, and two runs of 15 rotations on a busy machine had 16 and 58 slowdowns. I blamed the further
sources. But the gaps clustered at TCP's retransmission times: a lost announcement held back an attestation that had already arrived. The gateway now
verifies it anyway. In two runs of 50 rotations each, the faster gateway's longest gap fell from 1.77 and 1.74 s to 0.91 and 0.97.

The link needs about 0.5 s. Most of the rest is TCP's recovery of the change. Leaving the unchanged identity keys out of it would save
9 of its 31 kB; that needs a new format and was not built.

## Results

No robot of 600 slowed in three runs of 18 rotations, two of them with two Byzantine replicas. The slowest renewals took 1,114 to
1,224 ms, so a rotation still exceeds the 300 ms of a renewal on this link. The earlier version had 1,490 slowdowns of 300 robots in 15 rotations.

A source that stays connected and withholds the change now costs 1 s instead of 300 ms. By arithmetic the gap is then about 1.7 s,
which can slow robots on this link. That was not measured.
