# Repairing a lost attestation

## Problem

[Run 22](promise-check.md#run-22) of the audit had a renewal p99 of 1,540 ms with two Byzantine replicas. They ran
`sign_stale_state`, `equivocate` and `acknowledge_early`, so each lease needed all five correct feeds.

| Guess | Evidence |
|---|---|
| A correct feed was suspended or deferred | No. Every logged suspension names a Byzantine replica, and that build had no standby. |
| A correct replica lagged | No. Each second's status shows all five without a lag or a problem. |
| The link was saturated | No. Three sites on the same hosts had no renewal over 173 ms. Only the two that changed often were slow, with a p99 of 877 and 1,901 ms. |
| Random loss | No. With 0.5% loss and no cap, the slowest renewal in virtual time took 125 ms. |
| A queue dropped the end of a burst | Reproduced below. |

Three replicas shared 4 Mbit/s, or 1.33 each. Chain values for six sites take about 0.43, and six versions a second with parity
0.38 more. But a block that changes two sites sends 16 kB at once, which is 96 ms of that share. A shorter queue drops consecutive
fragments, which parity cannot restore. The gateway subscribed again at most once a second, so a second loss stalled the site.

## Options

`experiments/feed-repair` models that queue in virtual time. The p99 in ms of the worse of the two changing sites, at 1.33 Mbit/s, from seed 1:

| Repairs | Queue of 50 ms | Queue of 25 ms |
|---|---|---|
| Once a second | 2,031, 1,851, 1,695 | 1,335, 1,867, 1,703 |
| Also after each update | 610, 215 | 2,007, 1,966 |
| Every 250 ms | 557, 215 | 618, 485 |
| Every 100 ms | 230, 215 | 370, 401 |
| After 100 ms, doubling to 1 s (chosen) | 230, 215, 220 | 286, 440, 581 |

The first row has the pattern of run 22: an idle site stayed at 105 ms or less. With a queue of 100 ms, the first and last rows both
give 175 ms. Doubling bounds the traffic on an overloaded link; at 0.8 Mbit/s and 100 ms it gave 331 ms, against 1,392.
From a round trip of 80 ms the first timeout is 300 ms, so that no answer in flight is requested again.

The cost: on the two worst links, the site whose fragments leave first got slower, by up to 285 ms.

My first model passed future times to the emulated uplink, which then delayed a site's correct feeds behind a Byzantine one.
That also slowed the two busy sites by a second, but no repair schedule changed it.

## Not proven

Run 22 recorded no packets and its queue's size is unknown, so the cause is inferred from the matching pattern. The run was not
repeated. A queue of 25 ms still misses P5; pacing the fragments in the replica was not tried.
