# Feedback loops behind a radio queue

## Problem

`cold-keys` missed its 0.5% on three seeds in real time, and one run stayed congested for 23 s. `crowded-zone` missed on two or three
seeds of ten, `roaming` sometimes lost a lease, and the reference workload's renewal p99 was at its limit of 95 ms.

I logged every frame with its items. Figures are degraded percentages in virtual time, as means of 8 to 12 seeds from 1 on. Three harder
variants, each with a decision a second, separated the options: *cold* (360 robots, 11 Mbit/s), *crowd 185* and *crowd 205*.

## Why cold keys collapsed

Virtual time does not understate the risk; ten seeds had missed it. Seed 804 collapses there too (16%), at one access point for 30 s.

1. A timeout restarted the exchange through the next gateway: both keys, both ciphertexts and both grants, 5.5 kB. Peers at idle access
   points have short timeouts, so the congested one could not slow them.
2. Without any fault, a quarter of the proofs used the second gateway. An exchange whose robots prefer different gateways runs twice.

| Change | `cold-keys` | *cold* |
|---|--:|--:|
| None | 0.45 | 2.6 |
| Fewer false failovers (a trial; the choice of gateway was then rewritten) | 0.31 | |
| Also: the gateway sends both public keys at once, and a timeout asks only for what is missing | 0.02 | 0.31 |

The exchange now takes six hops instead of eight. Removing one part at a time, on *cold* without failovers:

| Part | With | Without | Kept |
|---|--:|--:|---|
| Continue with another gateway's key and ciphertext | 0.26 | 2.3 | Yes |
| Pace the starts | 0.26 | 1.7 | Yes |
| No second ciphertext within a batch spacing | 0.19 | 0.26 | Yes |
| A doubled first timeout | 0.26 | 0.17 | No |
| Ask for a ciphertext as soon as a proof fails | 0.26 | 0.26 | No |
| Send the proof without the spacing | 0.35 | 0.26 | No |

`cold-boot` stays at about 9%. Its trace has few repeated items: certificates, hellos and first exchanges fill the channel for
over 3 s, and robots count from 2.5 s. Each robot must encapsulate to the other, so a pair cannot take less than 4.7 kB.

## Crowds

The crowd's proofs need 65% of the channel, and a new certificate 29% for 2 s. That fits. But renewals that advanced for the
roaming margin raised it to 37 to 40%. The queue then caused timeouts, and those moved robots to the other gateway, which adds frames.

| Change | Scenario | Without | With | Kept |
|---|---|--:|--:|---|
| No advanced renewals | `crowded-zone` | 0.013 | 0.0001 | Among more than 20 near robots |
| The next batch repeats a request's or answer's proof | *crowd 185* | 0.13 | 0.06 | Yes |
| The estimate falls half as fast as it rises | *crowd 185* | 0.06 | 0.035 | Yes |
| An answer in time offsets one miss | *crowd 185* | 0.06 | 0.015 | Yes |
| No miss for 1 s after any answer | *crowd 205* | 7.9 | 1.8 | No: `withholding-gateway` rose from 0.01 to 1.1 |
| A batch spacing of three round trips | *crowd 185* | 0.19 | 0.06 | No: `limited_percent` rose by 0.3, and *cold* by 80% |

Rows one to four were measured with that longer spacing. Wrong guesses:

- Fewer refreshes among many contacts added 11% frames. Robots in a crowd meet again, and a leftover proof then saves a request.
- A spacing that grows with the contacts, one that follows only the queue's part of the round trip, and a lower limit on it all lost.
- Answers without spacing, and a first retry through the same gateway, changed nothing. A first timeout of at most 150 ms collapsed.

## Leases and proofs in roaming gaps

| Change | Figure | Before | After |
|---|---|--:|--:|
| Decide on the advance from 300 ms earlier, so that a delivery falls into that time | % without a lease, a decision a second | 0.0017 | 0.0005 |
| Also a margin of 1,150 ms (1,050 is kept, for the airtime) | The same | 0.0005 | 0 |
| Contacts that began as approaching refresh within two refresh ages, and repair with 1 s left | `early-contacts`, steady | 0.009 | 0.002 |

For all contacts, the last costs 150 us of airtime per robot-second and gains little: there, new contacts in a gap cause 0.6%.
That has a deviation of 0.12 among 300 robots, against a limit of 0.8, so the test now runs all 1,000.

## Renewal p99

The slowest renewals were repaired certificate downloads. The repeated fragment often overtook its summary, and completed the object with
chain values that were 30 ms older. Waiting for the new ones lowered a site's p99 from 90 to 83 ms.

The slower estimate raised the p99 of `lossy-jitter` from 355 to 410 ms. A renewal timeout of three round trips gives 340. Two give 290, but
their probes take a tenth of a crowd's channel just when a queue forms (*crowd 185*: 0.27 against 0.015).

## Overload

At half the needed capacity, 52% of the time is without a lease. Probes and their replies take a quarter of the channel.

| Option | Without a lease | Seeds over 0.1% from 3 s after the end |
|---|--:|--:|
| A renewal timeout of at least two round trips | 54 | 0 of 4 |
| Also no batch during a renewal, above a round trip of 200 ms | 43 | 0 of 4 |
| Three round trips, and no batch at all above 250 ms | 29 | 3 of 8 |
| Four round trips, above 150 ms | 15 | 1 of 4 |

None is kept. A silent robot learns of the recovery only at its next renewal, and its neighbours limit its speed meanwhile anyway. One
certificate for each of 100 robots alone fills the remaining channel for almost 3 s, so no policy can keep every lease.

## Result

Seeds 3001 to 3010 took no part in these choices. All 14 scenarios pass on all ten, `slow-radio` with FN-DSA-512. Two earlier builds that differ
only in the rule for misses ran on some of them too, and one had 0.11% in `crowded-zone` on one seed. So a miss is rare, but possible.

| Scenario | Virtual time | Real time, seeds 3101 to 3103 |
|---|--:|--:|
| `cold-keys` | 0.014 to 0.15 | 0.036 to 0.095 |
| `crowded-zone` | At most 0.003 | At most 0.008 |
| `roaming`, % without a lease | At most 0.0005 | At most 0.0002 |
| `slow-radio` with the default suite, steady | 0.035 to 0.4 | |

Two cases became slightly worse, on three seeds: `cold-boot` from 12 to 13%, and degraded time in `lossy-jitter` from 0.34 to 0.55%.

## Two defects

- A gateway could provoke answers with a forged or replayed ciphertext and drop them. Each postponed the refresh through the correct
  gateway: none was sent in 10 s. An answer now counts only under the pair key and through the gateway of the refreshes.
- A notice that overtook a peer's first proof was dropped, and yet acknowledged. Trust lasted 2.5 s from the submission. The robot now keeps it.
