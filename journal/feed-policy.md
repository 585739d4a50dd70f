# One estimator and one policy for the feeds

## Problem

Five signals said that an uplink was congested, each with its own state in the subscriber: a late chain value, a slightly late one beside losses, very
late ones on five feeds, a slow first snapshot, and a slow time batch. Three requests carried the decisions, and three files changed them.
Five fixes were undone because a change to one signal had an effect through another.

## Design

`UplinkEstimator` holds every measurement, and yields one ordered level: wide, thin or congested. `decide_settings` maps that level and each feed's
status to its route, standby and filter, without a clock or any other state. One request carries the result. Budgets and suspensions stay separate, because
they judge a replica and not the link.

| Before | Now |
|---|---|
| A time batch measured its own delay against the fastest batch. | It waits for twice the estimated queue. |
| A ticket did not name its probe, so only probes 4 s apart gave a round trip, and a flag recorded any short one. | A ticket repeats its probe's number. One minimum serves parity, repairs and the choice of sources. |
| A thin uplink deferred each epoch's first attestations. | [Removed](prefetched-keys.md) |
| Snapshots reported the progress of partial frames. | [Chunks](grant-downloads.md) report whether they still grow. |

The two large bursts no longer depend on the estimate at all. That matters more than its accuracy, because an idle thin uplink shows no queue.

## Rejected

An estimate of the capacity from the bytes that arrive during a queue. A gateway sees only its own share of the uplink, and a pause of its host
delivers a backlog at any speed. Not built.

## Results

The renewal p99 in ms of `thin-uplink` in virtual time without neighbours, on seeds 1 to 3:

| Suite | Window | Before | After |
|---|---|---|---|
| ML-DSA | Steady | 113, 113, 135 | 103, 103, 135 |
| ML-DSA | Burst | 173, 170, 180 | 170, 170, 176 |
| Default | Steady | 84, 81, 84 | 81, 80, 81 |
| Default | Burst | 91, 93, 100 | 91, 91, 98 |
