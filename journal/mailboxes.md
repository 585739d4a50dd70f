# Mailboxes, notices and failover

## Problem

Key proofs now travel only through gateways. A gateway therefore has to batch them, supply grants and retract proofs, and a
faulty one affects every contact. The radio model gave the first policy. Unless stated, figures are from virtual time with
two Byzantine replicas, one for each seed. The robot's timers changed between tables, so compare only within a table.

## Versions

The hello got a new type byte, and the renewal messages did not. Sessions then exist only between equal versions, while leases
work between any. No code tells the versions apart. `testing/upgrade/upgrade_site.py` checks both orders with twelve real agents.

Status reports used to have their own key, sequence numbers and tags, for agents without a session. They are now a field of a batch.

## Notices

The model lists all grants removed since an acknowledged version. Here a notice names one robot, and goes only to the holders
of its proofs, so one item also serves as refusal and as the notice of the robot's own removal.

Submission to distrust, p99 in ms, on ten seeds:

| Site | Variant | Range | Mean |
|---|---|---|--:|
| `incident`, 280 robots | After three equal updates, repeated unless the radio has a queue | 385 to 436 | 411 |
| | Only after the certificate | 414 to 455 | 430 |
| | Never repeated | 461 to 856 | 630 |
| `dense`, 250 robots | Repeated unless the radio has a queue, as in the model | 422 to 770 | 518 |
| | Always repeated (chosen) | 422 to 484 | 448 |

Feed connections do not authenticate the replica, and updates are unsigned. The first version let an attacker on the uplink
exclude a robot until the site reached the forged version, which could take days. Uncertified deletions now last 3 s.

## Grants

| Change | Measure | Without | With |
|---|---|---|---|
| Attach a grant to the first request | Frames per robot-second, `gateway-failure` | 13 to 15 | 10 to 13 |
| Attach none to a retransmission | Renewal p99 in ms during the failures | 204 to 239 | 187 to 210 |
| Send the previous grant to a robot that has not renewed since a zone change | Degraded %, `zone-closure` | 0.026, 0.034, 0.046 | 0, 0, 0 |

## A dead gateway

Two misses took about a second. By then the refreshes that had died with the gateway were overdue, and the repair of every
contact filled the channel. A robot now leaves a gateway that has been silent for 300 ms as soon as another delivers, and
returns only after a delivery. With the model's fixed 60 s, the whole site would have returned to a dead gateway together.

| `gateway-failure`, five seeds | Renewal p99, ms | Degraded, % |
|---|---|---|
| Misses only | 342 to 399 | 0.009 to 0.057 |
| With the silence rule | 204 to 239 | 0.002 to 0.013 |

A threshold of zero was as fast, but cost 11% more airtime on a healthy site.

## False failovers

On a healthy site, about 40% of the deliveries came from the second gateway. The first guess was the boot. A rule against that
changed nothing, so the second guess was that one lost delivery counts as five misses. A trace of every outcome then confirmed the first:
requests to peers that are still starting count as misses, and half the robots avoid the first gateway for the next minute.

| Option | Airtime on a healthy site, µs | Degraded % in `withholding-gateway`'s incident |
|---|--:|---|
| Two misses cause a failover | 1,402 | 0.013 to 0.079 |
| Eight misses, and none if both gateways timed out | 1,260 | **0.83 to 4.2**, and up to 16 before the incident |
| At most one miss in 500 ms | 1,395 | 0.006 to 0.19 |
| No miss for a refresh, or if both gateways timed out | 1,393 | 0.019 to 0.37 |

The second row was committed after checking only healthy sites and dead gateways, and reverted. The 10% of airtime were not recovered here.

## A withholding or delaying gateway

A robot whose peers had already failed over got their requests through the other gateway, had no miss, and so never left.

| Change, by itself | Seeds of ten that miss a target in `withholding-gateway` |
|---|--:|
| None | 4 |
| Answer a crossing request that came through another gateway | 1 |
| Skip an avoided gateway in every second retransmission | 3 |
| Attach grants to retransmissions | 1 |
| Count a contact's retransmission through another gateway as a miss (chosen) | 0 |

A gateway that delays everything by 500 ms stretched the timeout of each retransmission through it. It now gets no longer a timeout
than another once it leads in misses. The median degraded time fell from 0.02 to 0.001%, but one seed in ten had 0.049%.

False notices cancel all of a robot's proofs once, which degraded 0.75 to 2.8% of the next 5 s and none afterwards. That is the price of
distrust without a certificate. While a gateway's notices are false or withheld, distrust takes up to 2.9 s from submission.
