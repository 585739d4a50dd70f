# Each replica's share of an uplink

## Problem

A replica that signs at every tick sends 100 kB/s to each gateway. Two of them exceed a 2 Mbit/s uplink.

## Options

| Option | Against |
|---|---|
| Read the feed more slowly | Megabytes of TCP window cross the uplink first, and datagrams have no window. |
| A fixed rate above a correct replica's highest | That is over four times the steady rate, so two replicas could double the traffic. Imports exceed any such rate. |
| Close the connection, by comparison with the third busiest replica (chosen) | A correct replica that replays a long backlog can be suspended. All suspensions therefore end when the others are no quorum. |

Comparing bytes takes a second, because one replica is always first with a large update. That is too slow for the p99 of
a 12 s window, so signatures without a new version have their own limit, which the third one exceeds.

## Results

Inbound kbit/s of a site with two gateways, over the 30 s from the start of the behaviour on replicas 0 and 4. One run each
in real time on `warehouse`, with 20 decisions a minute. The first row changes no feed message, and is the baseline.

| Behaviour | kbit/s |
|---|--:|
| `acknowledge_early` | 512 |
| `flood_messages` | 670 |
| `replay_messages` | 554 |
| `false_height`, `false_history`, `delay_messages`, `malform_messages`, `falsify_time` | 479 to 493 |
| `intermittent_signatures`, `invalid_signatures` | 411, 389 |
| `sign_stale_state`, `sign_future_expiry`, `withhold_signatures`, `equivocate` | 348 to 377 |

A later series had a baseline of 478: `forge_decisions` 478, `replay_decisions` 484, `censor_revocations` 497 and
`censor_recovery` 479. No replica recovered in those runs.

## The first half second

With datagrams, [fewer versions](site-versions.md) and budgets, `thin-uplink` went from 54% and 100% of degraded time to
none. The budgets were not measured alone. But its steady window includes the start of the attack, and seed 1 had hidden
that. The evidence waits in the queue that the attack builds, and robots' time refreshes add 35 kB per batch, ten times a
second. In virtual time both always coincide. Steady p99 in ms, seeds 1 to 3:

| Change | Virtual time | Real time |
|---|---|---|
| None | 494, 481, 483 | 166, 195, 289 |
| A time batch that met a queue delays the next | 377, 358, 373 | |
| Also, one redundant signature without a chain suspends | 190, 162, 195 | 145, 166, 174 |

Suspending at the first signature of an unknown header gained as much, but hit correct replicas that skip versions.
An attacker that attaches chains still gets three signatures. The margin is small, because each version alone fills the
link for 110 ms. [Spaced time requests](standby-feeds.md) later widened it.
