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

`thin-uplink` went from 54% and 100% of degraded time to none, with a p99 of 166 ms steady and 217 ms in the burst. That run
also had datagrams and [fewer versions](site-versions.md); the budgets were not measured alone.
