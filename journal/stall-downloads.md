# Downloads at the end of a stall

## Problem

In the second [run with 1,000,000 robots](where-the-time-goes.md), 72 of 300 sites took over 500 ms to recover from a 3 s stall. The sites formed two groups,
at 170 to 430 ms and from 550 ms. Neither size nor stolen CPU time separated them: a late site of 135 robots had no decision in the whole run.
Matching each site against the operator's record and its chain's boundary did:

| Sites | Recovery, ms | What each had | Why a push of chain values could not help |
|--:|---|---|---|
| 12 | 550 to 1,190 | A chain's boundary within the stall | The chain had ended. That is 5% of all sites for 3 s of 60. |
| 49 | 570 to 1,400 | A decision in the block that replicas were storing when they were paused | The old header's chain ends after 500 ms (R1). |
| 7 | 880 to 1,100 | A revocation that arrived in the last 150 ms before the stall | It was overdue, so the site waited for its block (R8). |
| 4 | 1,030 to 4,150 | A late generator | |

So nearly all needed a download, and robots spread that over 300 ms plus eight times the advised queueing delay, whatever their number.
`scenarios/scale/stall-among-decisions.toml` has all three cases in virtual time, with the run's round trips.

## Changes

Each row adds to the previous. The figures are recoveries in ms, of 12 sites on each of 18 seeds, or of the six worst seeds in the second row.

| Change | Without a download | With one | Sites over 500 ms |
|---|---|---|--:|
| None | 100 to 120 | 430 to 730 | 11 |
| Refusals advise the spread: 1 ms for each robot of the access point. The push leaves once all replicas' values are fresh, instead of after 50 ms. | 60 to 70 | 140 to 380 | 4, up to 990 |
| The second gateway pushes 60 ms later, and a refusal that a push has overtaken is ignored | 60 to 120 | 140 to 390 | 0 |
| The spread grows by a quarter of the queueing delay for each robot (12 fresh seeds) | 60 to 110 | 190 to 430 | 0 |

The push gains 50 ms by itself, as the column without a download shows. The spread gains the other 190 to 240.

**The second row made the worst sites worse.** A roaming gap lost both gateways' pushes, because they left together, and the robot then waited for its next sync.
Two such robots are over 1% of a small site. A push could also overtake the refusal of the last sync, which then cancelled the download. Both were possible before.

In real time, one site of 5,000 robots ran with its servers on ten cores, alternately for both builds:

| Recovery, ms | Before | After |
|---|---|---|
| Without a download | 170, 180, 170 | 120, 130, 160 |
| With an overdue revocation | 560, 550; 630, 560; 320, 560 | 370, 380; 380, 350; **510, 560** |

The host withheld CPU time in the last run only, as most hosts of the large run did. **So some of its sites would still miss 500 ms, and it was not repeated.**

After later changes of the robot's pacing, 17 other seeds had at most 480 ms, and [one site took 1,500](bugs/small-site-recovers-late.md).

## What it costs

The advice assumes an idle channel. A gateway cannot see a smaller share before a queue forms: the advised delay is 0 to 12 ms on an idle channel, and 4 to 24 on a tenth.
These are six seeds of a restart of all replicas, with 80 robots on an access point:

| Share of the radio | Limited time before, % | With 1 ms for each robot | With the quarter of the delay |
|---|---|---|---|
| A quarter | 3.2 | 3.0 | |
| 17% | 3.9 to 4.2 | 4.9 to 5.5 | **4.6 to 5.0** |
| A tenth | 19 to 27 | 22 to 29 | |

The bold figure is 0.2 s for each robot. A stall without a download on a tenth takes 170 to 230 ms instead of 200 to 280, on 16 of 18 seeds. The other two relapse for
3 s, as one did before.

| Not built | Why |
|---|---|
| Chains with spare values beyond their boundary | They would save only the 12 sites' downloads. |
| Not counting a pause towards R8 | It keeps a robot trusted whose revocation is overdue. |

## The first lease

Its p99 had risen from 1.3 to 2.3 s. Gateways [paced starts](boot-cost.md#spreading-the-starts) at 20 a second for the whole site, so every robot of a large site was told to wait, and those
whose first round trip had 15 ms of jitter did. The first request now names the access point, and each has its own pace. With 5,000 robots that start within 8 s, the p99
fell from 1,400 or 1,500 ms to 500, in nine runs each.
A restart of 64 robots on one busy access point is paced as before: one of 42 seeds exceeds 0.1% of limited time with either pacer.

## The renewal p99

The median site's had risen from 111 to 123 ms. On punctual hosts both runs have the same median (71 ms) and the same 99.9th percentile (161), so only the share between them moved.
About 1% of all renewals lose a frame and wait for the first retry, which takes 100 ms plus 1.5 times the advised delay. The p99 lies on that step: in virtual time
one build gives 95 to 129 ms by seed, and 84 without radio loss. Between the runs, the retry after 30 ms was restricted to a gateway's next three replies after a miss.
That probably moved the share, but the old build was not run again.
