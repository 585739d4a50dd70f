# The choice of gateway

## Problem

The tests of a faulty gateway had 60 robots on an access point, and passed. With 250, four of the five faults cost far more than a failover, and
an incident after a gateway's death collapsed the site. All figures are degraded time in percent, in virtual time with two Byzantine replicas.

| Fault, mean of ten seeds | First 5 s, before | After | Later incident, before | After |
|---|--:|--:|--:|--:|
| Dies | 0.0005 | 0.002 | **17** | 0.0004 |
| Restarts | 4.4 | 1.0 | 0.023 | 0.0002 |
| Withholds | 0.44 | 1.6 | 0.012 | 0.002 |
| Delays | 6.4 | 4.9 | 0.27 | 0.04 |
| False notices | 16 | 5.4 | 0.17 | 0.001 |

"Before" is `be7880b` on seeds 1 to 10. "After" is `288b303` on the unused seeds 301 to 310, and includes other changes to the radio's timers. One or two seeds
decide most of these means.

## A dead gateway

Its last round trip, about 10 ms, limited the other gateway's estimate for ever, so no timer grew with the queue. It also got every second retransmission, and
revoked robots kept requesting because only one gateway had told them.

A gateway with an overdue answer must now confirm its session, and until then counts for nothing. A robot also sends no batch to a gateway that reports its
removal. The first build with those changes and with the majority rule below took 17% to 0. They were not measured apart.

## When to leave, and when to return

Three misses used to start 60 s of avoidance. A fifth of a healthy site was in that state after a boot, and a faulty gateway got all robots back each minute.
Robots now follow the majority of their contacts. 2,682 runs drew 14 parameters at random, with the fault beginning during a wave of certificates. Factors of an
additive model of the logarithm:

| Parameter | Values | Withholding | Delay | Healthy `crowded-zone` |
|---|---|---|---|---|
| Misses for a failover | 1, 2, 3 | 0.24, 1.1, 4.0 | 0.48, 1.1, 1.9 | 1.2, 1.1, 0.77 |
| A contact's retransmission is a miss | no, yes | 1.8, 0.54 | 1.5, 0.70 | 1.1, 0.89 |
| The first retransmission skips the gateway that was left | no, yes | 1.5, 0.59 | 1.3, 0.90 | 1.0, 1.0 |
| Avoidance, s | 3, 10, 60 | 2.6, 0.57, 0.63 | 1.6, 0.78, 0.83 | 0.92, 0.89, 1.2 |
| Silence needs 300 ms; no miss after two timeouts | | within 15% | within 10% | within 15% |

The gain of a long avoidance is probably an artefact: robots that had left during the boot were not exposed to the fault. So one miss now moves a robot, and its
contacts' proofs move it back. That deleted the share of misses and both durations. A weight of 1/64 for each proof beat 1/32 under a delay (3.8 against 5.9).

A congested boot can move a whole site to the second gateway. The dense test therefore gives each gateway the fault in turn.

## What failed

| Attempt | Result |
|---|---|
| One round trip, the preferred gateway's, for all timers | Up to twice the degraded time under withholding and delay |
| Leaving a suspected gateway out of the limit on round trips | A delaying gateway stretched all timers: 0.4 against 0.007 with 60 robots |
| Suspicion that ends after 3 s | Robots drifted back to a withholding gateway: 0.014 to 0.13 in its incident, against 0.004 |
| Counting proofs under an unconfirmed pair key | A gateway could vote for itself. A unit test caught it. |
| Blaming the first late gateway of a request | After an earlier failover, robots never left a withholding gateway. A second reading found it. |
| No failover to a much slower gateway | False echoes could forbid every failover. The same reading found it. |

## False notices

With the first changes they still cost 14% of 5 s. Retransmissions that cross now answer each other, a notice has no fast retry, and one gateway's notice of the robot's own
removal causes no renewal. Together that gave 5.9%. The rest is the repair of every contact at once. Waiting for the second gateway's notice would remove it, but by my
estimate adds 70 ms to a distrust p99 that has 40 to spare. That was not built.

## What remains

A wave of certificates fills 70 to 87% of this channel for 2 s, and a failover adds about 30%. When they coincide, it overloads.

`withholding-gateway` at full size meets its targets on nine of the seeds 301 to 310, and the worst has 0.036% against 0.01%. With one access point it passes only 14 of
seeds 1 to 20. Before the other changes to the timers it passed about nine runs in ten, and I did not find which of them costs that.

Suspecting a gateway after any miss, and not only on leaving it, passed 15 of those 20 and was better when the unused gateway withholds (0.003 against 0.03 in the incident).
Its worst seed was 0.65 against 0.2, and it failed the field test's first seed. That seed influenced the choice, so the test's pass is weak evidence.
