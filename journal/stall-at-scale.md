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
