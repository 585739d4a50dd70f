# Timed key proofs in batches

## Problem

Version 0.2 looked up each neighbour's address and then challenged it: three datagrams over two hops for each key proof, scheduled
by about 100 constants. `dense` needed 94% of the channel even without the lookups, and in an incident a revoked robot stayed
trusted for 3 s. Tuning could not give that headroom, so the work had to go.

A proof that carries a time needs no challenge. One batch can then serve all contacts, and a gateway can retract what it delivered.
All figures are from virtual time with two Byzantine replicas. "Degraded" is the percentage in the burst window unless stated.

## Old against new

Old: seeds 1 to 3, under the simulator of `simulated-planner.md`. That entry warns that the old protocol's figures were not confirmed
with real agents. New: the first build, untuned, on seeds 1 and 2.

| Scenario | Old | New, untuned |
|---|---|---|
| `incident`: steady frames; airtime in us; limited % | 66; 7,900; 17.5 | 11.3; 2,040; 3.8 |
| `incident`: distrust p99, ms | 2,950 to 3,030 | 400 |
| `dense` | 100 | 0.11 |
| `crowded`, `stall` | 100 | 0 |
| `crowded-zone` | 52 to 59 | 2.3 |
| `gateway-failure` | 100 | 0.02 |
| `slow-radio` | 100 | 0.38, and 0 with FN-DSA |
| `roaming` | 1.4 to 1.5 | 0.58 |
| `lossy-radio` | 0.39 to 0.97 | 0.004 |
| `zone-closure` | 0 | 0.044, and under 0.001 once gateways kept replaced grants |
| `cold-keys`, steady | 100 | 62 |

The old design also had no degraded time in `thin-uplink` and the two intercontinental scenarios, which test the feed.
It kept two advantages: no robot lost its lease in `roaming`, and few did in an overload. It is in `experiments/direct-challenges`.

## Changes to the plan

| Planned | Built | Why |
|---|---|---|
| Each delivery lists all deleted grants | A notice names one robot, and goes only to holders of its proof | One item then also serves as the refusal and as the robot's own removal |
| `GetGrants` for repair | A flag on any item | It needs no timer of its own |
| The old key exchange, with IDs, a leader and `unknown_key` | Encapsulation is deterministic until a restart, and state is per gateway | Exchanges through two gateways would otherwise confirm different keys |
| A nonce for each batch | One for each 100 ms | It bounds the nonces that a message is tried against |
| Slow down on `NoGrant` refusals | On notices from every gateway | Refusals are not authenticated |

## Timers

The simulation is chaotic near saturation, and five settings on two seeds showed nothing. So 1,000 runs of `dense` and `crowded-zone`
each drew 19 parameters at random, and an additive model was fitted to the logarithm of degraded time. Factors for `crowded-zone`:

| Parameter | Values | Factors | Kept |
|---|---|---|---|
| Renew at once for a grant of a later version | no, yes | 0.68, 1.45 | No |
| Renewal timeout, round trips | 2, 3, 5 | 1.39, 1.02, 0.74 | 4, as 5 adds 30 ms to the p99 of `lossy-radio` |
| Batch spacing, round trips | 1, 1.5, 2, 3 | 1.49, 1.01, 0.86, 0.81 | 2 |
| Cap by another gateway's round trip | 2, 4, none | 1.37, 0.82, 0.92 | 4 |
| Request timeout, round trips | 6, 9, 12 | 1.08, 0.77, 1.18 | 8 for a first request. Faster retries gave 0.01 instead of 0.045 in `lossy-radio`, and 0.58 instead of 0.65 in `roaming`. |
| Refresh age, round trips | fixed, 16, 32 | 1.19, 0.98, 0.86 | 24 |
| Probe before a download; delay the request after a notice; no chain values behind a queue | | within 10% | No |

I had guessed that a lower limit on the spacing would help new contacts. At 100 ms it collapsed one of two seeds.

Removing one mechanism at a time, on ten seeds:

| Without | Scenario | With | Without |
|---|---|--:|--:|
| Adaptive spacing | `crowded-zone` | 0.001 | 1.3, one collapse |
| Adaptive refresh age | `crowded-zone` | 0.001 | 0.006 |
| Refreshes that join other batches | `roaming`, steady frames | 12 | 22 |
| Chain values in deliveries | `roaming`, % without a lease | 0.006 | 0.049 |
| Keeping notices for 3 s | `dense` | 0.0006 | 0.002 |
| The estimate's drop after a queue | `overload`, 3 s after it | 0 | 0.31 |
| Pacing of key exchanges | `cold-boot` | 11 | 29 |
| Deferring a request while an exchange advances | `cold-keys`, steady | 0.24 | 0.33 |

## Cold keys

Pacing and deferral took `cold-keys` from 62% to 5%, and no timer did better. Exchanges, grants and proofs filled about three quarters
of the channel, and a wave of certificates adds 30%. A gateway already has every public key from the hello, so it now inserts them. That
and not repeating a grant in transit gave 0.4%; the two were not measured apart. Pacing at eight round trips left a booting site's channel
partly idle (24%), and two gave 11%.

## Roaming

| Step | % without a lease, mean of ten seeds |
|---|--:|
| Chain values only | 0.0058 |
| A delivery ends a renewal's backoff, with shorter timers | 0.0041 |
| Advance the renewal when stale chain values arrive | 0.0024 to 0.0048 |
| Advance it whenever chain values are overdue, with a larger margin | 0.0010 |

Faster probes gained nothing. In 8% of renewal intervals no chain value extended the lease, and stale ones had arrived in under half of those.
The simulator now follows an advanced phase at any time, with the same limit of a quarter of the interval.

## Failover

Sensitivity to misses is a real trade-off. A false failover splits a robot's deliveries between two gateways, which hurts a crowd, and a
slow or short one hurts when a gateway withholds. Three to five seeds each:

| Policy | `crowded-zone` | `withholding-gateway` |
|---|--:|--:|
| Two misses, for 60 s | 0.09 | Not run |
| For 2 s, growing fourfold, with a longer first timeout | 0.018 | 0.3 |
| For 2 s and then 60 s, likewise | 0.027 | 0.07 |
| Three misses, none at start-up, for 60 s, likewise (kept) | 0.021 | 0.05 |

With three misses, a gateway that delays its replies cost up to 0.025% after the first 5 s, against a limit of 0.01%. A miss therefore
counts twice if its gateway has four times the round trip. That was checked on three seeds only.

## Overload

At twice the channel's capacity, half the robots lose their lease. Spacings of up to 6 s behind a standing queue lowered that only to 42%,
and left 68% degraded 3 s after the overload. Their neighbours limit those robots anyway, so batches do not yield.

## Result

Seeds 101 to 110, shortly before small changes to misses, request timeouts and the handling of the own removal:

| Scenario | Seeds that pass | Degraded, mean and worst |
|---|--:|---|
| `roaming` | 10 of 10 | 0.68, 0.79 (steady) |
| `crowded-zone` | 9 of 10 | 0.037, 0.13 |
| `cold-keys` | 9 of 10 | 0.33, 0.83 (steady) |
| `dense` | 8 of the 8 that ran | 0.008, 0.035 |

`slow-radio` misses with the default suite: 0.06 steady and 0.13 in the burst, on five seeds of an earlier build.
The core benchmark uses 188 us/s against an aim of 100: 61 for renewals, 53 for deliveries, 39 for timers and 35 for contacts and checks.
No function but SHA-256 and Keccak stands out, and it was not optimized further.

## The gap margin moved the phase of revoked robots

Once every delivery could advance the phase, a revoked robot's own removal notices did too. The simulator's schedule does not move while a
renewal is unanswered, so after a reinstatement each renewal was 560, 1,040 or 1,520 ms late against it. `intercontinental` missed its
burst p99 on five of ten seeds, and the decision path was suspected first. The phase now stays while a renewal is unanswered.
