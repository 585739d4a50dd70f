# One way to change headers

## Problem

With two faulty replicas, a lease needs all five correct ones on one header. Two mechanisms covered the time in which they
differ: a [wait](scale.md#11-a-slow-correct-replica-in-a-burst) in bursts, and an [overlap](site-versions.md#the-overlap) between
distant replicas. The wait was the weak one. A Byzantine replica that told one peer a low height made only that peer hold back
its headers, and leases were over 300 ms old for 72% of a burst. A replica that overlaps for too long harms no lease.

## Design

Every replica signs at once and overlaps. The wait, its byte limit and the overlap's packet quota are deleted.

| Question | Choice | Alternative |
|---|---|---|
| When does an overlap end? | All peers have reported the block and had as long to sign it as this replica needed | At the report: a peer signs its last site of a large block much later |
| What bounds it? | Four times the time until all but two peers report, at least their round trip | Always 500 ms: one false height then delays every acknowledgement by that much |
| And one slow correct replica, which that rank cannot see? | 2 ms more for each decision in the block | Nothing: near replicas would overlap for a few milliseconds, and the fault that the wait fixed would return |
| When does the receipt delay start? | After the last old value that was really released | At the overlap's end: every decision pays for the slowest peer's report, even without gateways |
| How do the values travel? | In the tick's datagram, 38 bytes each | One packet each, under a quota that a burst exhausts |

## Results

`intercontinental-incident` in virtual time, the worst site's burst p99 in ms, from seed 1:

| Build | 0.1% loss | 1% loss |
|---|---|---|
| Wait and overlap | 459, 297, 299, 236, 528 | 807, unbounded, 950, unbounded, unbounded |
| Overlap alone | 496, 725, 210, 179, 754, 230, 1,081, 248, 245, 582 | Unbounded, 524, 971, 181, unbounded |
| Also proposals and block sync by hash | 179 to 187 on ten seeds | 181 to 204 on ten seeds |

**I expected the overlap to fix this scenario, and by itself it did not.** It lowered the good seeds and raised the bad ones, which
had enjoyed a wait and an overlap in sequence. A trace of commit times showed why. The usual spread was 70 ms, but a correct replica
that fell one block behind stayed 0.7 to 1.9 s behind, and up to 5.8 s with 1% loss. It fetched whole blocks over a long path although
it held their decisions. No bounded overlap covers that. The last row also includes the block log and the new feed and radio
protocols, and I did not run it with the old wait.

On 12 separate hosts with the same round trips and an MTU of 1,500, the burst p99 was 188 ms at 0.1% loss (one run), and 188 and 196 ms
at 1%. The steady p99 was 182 to 189 ms. A second run at 0.1% started no robots, because I chose its start time too early.

The false height is fixed by the overlap alone: no lease in its test is over 100 ms old.

## A single revocation must not pay

Near replicas had no overlap before. On `thin-uplink`, five seeds each:

| Old values | Steady acknowledgement p99 (ms) | Burst renewal p99 (ms) |
|---|---|---|
| None | 947 to 948 | 168 to 186 |
| At every tick | 973 to 980 | 161 to 173 |
| More than 125 ms less the round trip apart (chosen) | 947 to 948 | 173 to 180 |

Most overlaps between near replicas now end before their first value. Between continents, a value still leaves at every tick or every second one.

## Order of clock and events

The attester drained its events and then read the clock. A pause between the two could have attested in an epoch after its closing had
left. It now reads the clock first, and a queued suspension stops it at once. I found this by reading and did not reproduce it.

With that order, ticks can run between the events of a block. Before, 300 changed sites held back every site's chain value for 300
signatures, at least 55 ms. That gain is arithmetic; virtual time charges no CPU.

## The model

Chains and reconfiguration together had 3,153,156 states, too many for CI. A replica that always has a chain until it applies the revocation
can do everything that one which chooses when to start it can, and that leaves 497,948. Two new mutants, in the model and in the code, start
the delay before the last value and let a chain outlive its epoch. The history checkers needed no change: they compare expiries with
acknowledgements and know no mechanism.
