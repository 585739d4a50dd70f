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

## Which mechanisms are still needed

Most constants remained after this design, so each mechanism that it or the smaller attestations might have made needless was switched off by itself. The runs had 300 or 600 robots and
two Byzantine replicas, with router queues of 25 and 50 ms, rotations, 0.5 to 2 Mbit/s and intercontinental loss, on both suites. The figures are renewal p99s in ms.

| Switched off | Where it matters most | With | Without | Outcome |
|---|---|--:|--:|---|
| Spaced, short repairs during an epoch change | Rotations, 25 ms queue, ML-DSA; six runs in real time | 549 to 913, 16 slowdowns | 440 to 999, 2 | Deleted |
| | The same with the default suite | 254 to 754 | 254 to 586 | |
| A loss lowers the delay that shows a thin uplink | Burst, 50 ms queue, ML-DSA; the worst of six seeds | 295 | 317 | Kept |
| Spaced time requests | The same | 295 | 330 | Kept |
| A time batch waits for the queue | 300 robots boot behind 0.5 Mbit/s; three seeds | 537 to 918 | 758 to 983 | Kept |
| The longer repair timeout of long paths, and the probe after a stall | No run differed, but none had a stall or counted repeated repairs | | | Kept |

I had expected to delete half of them. With the default suite at 1 Mbit/s or more, none of the six changed any p99 in virtual time by over 1 ms: they now serve ML-DSA alone and the thinnest uplinks.
The other constants size budgets, suspensions and downloads, which judge a replica and not the link.

## Attempts to break it

Three real agents and two gateways behind a kernel limit of 2 Mbit/s, with a 50 ms queue, a 70 ms round trip and 0.5% loss. Each is one run.

| Case | Result |
|---|---|
| An import of 10,000, two rotations and a gateway's restart at once, with two Byzantine replicas | No agent limited |
| 40 revocations of 60 robots each in 8 s, a 20 ms queue, two Byzantine replicas | No agent limited |
| An outage of 8 s across a rotation, with two Byzantine replicas | Leases 2.1 s after its end |
| Both gateways restart after missing a rotation | The change is verified 1.1 s after the start. |
| The reinstatement of 5,000 robots | All limited for 0.34 s. [Fixed](grant-downloads.md#gaps). |
