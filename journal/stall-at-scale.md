# Old leases seconds after a stall

## Problem

With 1,984 gateways, leases aged again 3 to 4.5 s after a 3 s stall, and 882 of 992 sites exceeded 300 ms. The first guess was that all
chains ended together. They do not: their boundaries depend on the site and the clock, not on when they were signed.

## Reproducing it

1,984 gateway processes on one shared machine overloaded it, and measured nothing. Virtual time has no packet cost, so
`experiments/packet-limit` adds a queue of 22,000 packets a second to each replica. Chain values take 13,000 of those. The model omits
keepalives and CPU time, and counts three segments for a site version where real TCP sent about two. Sites have 20 robots, so the worst site's p99
is nearly the slowest renewal of the fleet. The original run recorded no packets, so its cause is inferred from the matching pattern.

Three loads followed each other:

1. Every replica signed every site again, because the stall had ended its chains.
2. Every gateway had taken the silence for blocked UDP, and stayed on TCP until its next probe, 2.3 s later.
3. Robots refreshed quorum time on multiples of 10 s **in all sites at once**. That is thousands of signatures, here 3 s after the stall. The same
   wave queued 190 ms every 10 s without any stall.

Each row adds one change, in one run:

| Build | Queue at the stall's end (ms) | Queue 3 s later | Fleet p99 from 3 s | Worst site | Recovery |
|---|--:|--:|--:|--:|--:|
| All three loads | 339 | 287 | 455 | 509 | 1,160 |
| Chains survive a stall | 176 | 227 | 389 | 463 | 1,140 |
| Each site refreshes time at its own instant | 137 | 15 | 208 | 255 | 1,250 |
| Feeds return to UDP at once | 275 | 14 | 208 | 285 | 1,310 |
| The default refresh interval, and the new radio protocol | 197 | 14 | 208 | 266 | 1,160 |

The time requests were the cause. The quick return to UDP concentrates its probes in the first half second and gains nothing in this model, which
does not charge the gateways' acknowledgements.

Chains still end for an overdue revocation. Otherwise the overlap would certify the old header once more just as the revocation commits.

## The same mistake again

The alignment then grew to 30 s, and shorter delays stayed unaligned. A tenth of all first refreshes fell in that range, each with a batch of its
own. It showed on `thin-uplink` with seven correct replicas and 1% loss, whose burst p99 rose from 222 to 236 ms to 222 to 367 (five seeds). With no first refresh
within 30 s, and short delays aligned too, it is 205 to 223 on ten seeds.

## Late sites with 1,000,000 robots

On 1,000 hosts the median site recovered in 0.4 s, but 74 took 1.3 to 2.7 s. I suspected grants of a skipped site version, and small runs in virtual time
showed nothing. The decisions are a function of the scenario, so I matched them against the sites:

| Sites | Recovery | What each of them had | Cause |
|--:|---|---|---|
| 57 | 1.3 to 2.7 s, with no longer a lapse of leases than the others | A reinstatement submitted from 0.3 s before the stall to 0.4 s before its end. 179 sites had one. | A shard assumes its acknowledgement after 700 ms. The robot and its ten neighbours, 1.1% of a site, then count as degraded before it is admitted. |
| 17 | 1.6 to 2.1 s | A removal submitted in the last 350 ms before the stall | R8 stops the site until it commits, which took 1.0 s. Downloads are then spread over 650 ms. |

The first row is an error of the measurement: such a robot is eligible only 2.5 s after its real acknowledgement. The second is a real miss of the 1.5 s limit.
A site of 200 robots in that case recovers in 0.82 to 0.96 s in virtual time, without a backlog. I did not find out why the first commits took 1.0 s, and changed nothing.
Not counting a stall towards R8's deadline would keep a robot trusted whose revocation is overdue.

14 sites had a burst p99 of 301 to 430 ms, with ordinary numbers of decisions. One lost or late chain value adds 155 ms for 1.5% of a 10 s window, which would explain
most. No packets were recorded, so that is unconfirmed.

## What limits a burst

5,000 revocations spread over all sites add 6,000 packets a second in the model, and raise the fleet's p99 from 214 to 252 ms. The 155 ms interval
is most of that. None of these was built; the figures are arithmetic:

| Option | Gain | Against |
|---|---|---|
| Pace a block's signatures | About 25 ms | Adds 200 ms to acknowledgements, and a backlog above 1,250 versions a second |
| Robots renew just after a tick | 50 to 90 ms when ticks are punctual | When a burst delays a tick, every robot gets the oldest lease |
| A gateway holds a request until an imminent tick | About 90 ms | Robots take the delay for loss and ask again |
| A site's gateways receive alternate ticks and share them | 55 ms and a quarter of the packets | A new path between gateways. The best candidate. |

## The causes in the large run

A second look at that run's samples gave three causes, and the metric's error.

| Finding | Evidence | Change |
|---|---|---|
| A chain value overtakes its attestation on TCP, and is dropped | The links had no loss. About 1% of the burst's versions cost one whole interval, which fits 1.5 ms of reordering in 155. | The gateway keeps that value. |
| One lost value exceeds 300 ms at that interval | The attester's thread was 30% busy. | 20,000 values a second instead of 13,000, so 100 ms |
| The first round after the stall fails | Only two blocks committed in the first second. | A replica's own pause expires no timer and makes no decision overdue. |
| Shards assume an acknowledgement during the stall | See above. | They assume the earliest possible one, which is still no later than the real one. |

Twelve stalls with two gateways on one machine never failed a round, so I first doubted the third. A reduced set-up showed it: 992 small
sites with 1,984 gateways on 16 three-core hosts, five-core hosts for the correct replicas, and the large run's decisions, round trips and
Byzantine replicas. Robots had three neighbours. Each column is one run.

| | Before | All but the third change | All |
|---|---|---|---|
| Counted sites | Four hosts' sites of 20 robots | The same | 26 of 138 robots, on two hosts |
| Median site's p99 by host, steady (ms) | 206 to 211 | 157 to 163 | 178, 180 |
| The same in the burst | 217 to 227 | 169 to 186 | 177, 177 |
| Sites with any renewal over 300 ms in the burst | 16 of 224 | 0 of 224 | 0 of 24 |
| Stalls with a failed round | 1 of 3 | 2 of 3 | 0 of 4 |
| Until no site is overdue (s) | 0.37, 0.41, 0.76 | 0.49, 0.52, 0.78 | 0.60, 0.57, 0.29, 0.50 |
| Worst site's recovery (s) | 2.57, 2.25, 3.04 | 1.48, 1.56, 1.93 | 1.07, 1.02, 3.27, 1.57 |

The fleet hosts were too small. With half as many packets again, the generator was late for 9% of the second run instead of 3%, and that
fleet's p99 was 631 ms. So the first two columns count four hosts whose generator was late for at most 1.2% of the steady window in both,
without the sites that span two hosts. The third run had two lightly loaded hosts for that reason, and its other 14 collapsed.
The attester's thread was 34 to 49% busy in the burst instead of 22 to 30%, and up to 69% while the fleet booted.

Both recoveries over 1.5 s are one site's. In the first, it lost no more time than the median site, so a brief later lapse of two robots
probably ended the measurement; its cause is unknown. The first two changes were not measured apart.
