# Renewal phases, and batches with small certificates

## Problem

At 6 Mbit/s, the 60 downloads after a new site version take 57% of the channel for 2 s. Phases were random and fixed, so
chance clusters queued at every version. In real time `slow-radio` reached 0.028% degraded and a p99 of 389 ms.

## Options

Ranges are over single runs of `slow-radio` in virtual time, each change by itself unless stated. "Advance" moves the phase
earlier by the constant less the renewal's latency.

| Seeds 2, 4, 5, 6 | Steady degraded, % | Steady p99, ms | Burst degraded, % | Burst p99, ms |
|---|--:|--:|--:|--:|
| Fixed phases | 0.001 to 0.017 | 245 to 311 | 0.007 to 0.04 | 245 to 293 |
| **Advance 100 ms after a download** | 0.001 to 0.032 | 218 to 354 | 0 to 0.005 | 179 to 237 |
| Advance 150 ms after a download | 0.006 to 0.088 | 232 to 393 | 0 to 0.011 | 190 to 209 |
| Advance 300 ms after a download | 0.004 to 0.23 | 241 to 438 | 0.009 to 0.22 | 214 to 393 |
| Advance 150 ms after every renewal | 0.008 to 0.025 | 239 to 301 | 0.002 to 0.011 | 201 to 222 |
| Probe 400 ms early, download if idle | 0 to 0.039 | 211 to 330 | 0.04 to 0.14 | 307 to 385 |
| The same, 800 ms early | 0.008 to 0.18 | 266 to 498 | 0.04 to 5.8 | 289 to 987 |

| Seeds 1 to 8, without the burst | Steady degraded, % | Steady p99, ms | Runs within both limits |
|---|--:|--:|--:|
| Fixed phases | 0.003 to 0.028 | 242 to 334 | 3 |
| **Advance 100 ms after a download** | 0.004 to 0.0097 | 214 to 291 | 8 |
| That, and a download waits up to 60 ms if its probe was queued | 0 to 0.015 | 247 to 313 | 6 |
| That advance, and key proofs renewed 550 instead of 750 ms early | 0 to 0.022 | 214 to 268 | 6 |

The gain in the burst is clear. The steady window still misses on some seeds, probably because its first site version
meets random phases. A larger constant was expected to spread phases faster, but made the steady window worse.

In real time, seeds 1 to 3 gave 0, 0.0014 and 0.0028% steady and at most 0.0045% in the burst, with a steady p99 of 239, 246
and 264 ms and a burst p99 of 213, 276 and 200 ms. These runs were not alternated with fixed phases.

## Small certificates

With `fn-dsa-512` and 400 robots on one access point, degraded time in percent, steady and burst:

| Change | Seed 1 | Seed 2 |
|---|--:|--:|
| None | 18, 28 | 26, 25 |
| Batches with any number of contacts | 27, 19 | 28, 28 |
| And while requests are paced | 14, 39 | 28, 17 |
| And gateway trials behind a queue | 15, 0.04 | 0.01, 0 |

Trials waited for an idle channel, which only batching could provide. All three changes after any 50 ms queue made
`withholding-gateway` up to 0.83% degraded instead of 0.033%. They now apply after a 35 ms queue, only with certificates of
under eight fragments. Seeds 1 to 6 then give 7.9, 0, 0, 0, 0.002 and 0.35% steady, and 0.003, 4.5, 0.04, 22, 0.02 and 0.007%
in the burst. Two of the six meet every target, so 400 robots are still beyond the supported size.
