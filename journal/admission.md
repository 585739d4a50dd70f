# Admission, and one rule for retries

## Problem

The radio collapsed at about 15% of the channel, although the fleet needed 8%. Once a queue outlasted the 30 ms timeout, each sync was
retried several times, and each retry had a reply. On 8% of the channel, robots lacked a lease for 85 to 94% of the time.

All figures are from virtual time with two Byzantine replicas and FN-DSA-512. *Small* is `tenth-of-radio` with 160 robots on two access
points, on seeds 1 to 4. The formats shrank meanwhile, from 1,050 to about 700 µs a second, so compare figures only within a row.

## Design

[The protocol](../docs/protocol/airtime.md#admission) has the levels. Three things differ from a controller that reads round trips:

- **The gateway measures the uplink itself,** from each sync's timestamp. A robot's report is a period old, and counts only for a queue
  that the uplink does not show.
- **There is no rate or budget.** Each class of traffic has a threshold on the recent peak delay.
- **The gateway tells robots whether to expect queues or losses.** One formula with two sets of constants replaces the lossy
  state, the share of queued round trips, the polls among retries, and the exception for roaming gaps.

## Steps

| Step | Before | After |
|---|---|---|
| Thresholds alone, on 8%: no lease | 85 to 94% | 14 to 43% |
| Pushes end no outage, no grants with shed proofs: the same | 9 to 24% | 1 to 6% |
| No reply to a retry that crossed one, a first timeout of 100 ms, and backoff of requests to peers, together: limited on 15% | Up to 49% | At most 0.05% |
| A peak with a time constant of 15 s instead of 6, on 5%: no lease | 6 to 18% | 0.4 to 3.1% |
| 45 s instead, on 5% | Up to 4.9% | 0.4 to 1.3% |
| A short time constant where the site rarely changes: useful airtime in `overload` | 68 to 76% | 105 to 108% |
| A burst may last 1 s instead of 0.6, with samples 800 ms apart: `tenth-of-radio` misses on seeds 101 to 105 | 2 | 0 |
| A push when a stall has ended the chains, and a spread of 300 ms instead of 650: recovery from a restart of all replicas | 970 to 1,000 ms | 800 ms; 680 to 730 with shorter certificates |
| Retries an eighth of the elapsed time apart instead of a fifth, and a third of a round trip: p99 of `lossy-jitter` | 274 to 309 ms | 218 to 246 ms |

Useful airtime exceeds 100% because the test values trust at its cost with extra syncs, and scheduled syncs give it for less.
Shedding far proofs was not measured by itself. By arithmetic it saves about 25 µs a second.

## What failed

| Attempt | Result |
|---|---|
| A peak that decays in 1 s | A relaxation cycle of 7 s. Each release caused a burst of requests, and that the next overload. |
| Releasing as soon as the channel is idle | A site without a change for 2 s needs a quarter of the airtime, and looks recovered. Now paused robots resume at a pace that queues on a small channel, and the peak drops only if it stays idle. |
| Deferring certificates by the filtered delay | The queue overflowed during the filter's lag. Each sync's own delay now decides. |
| Thresholds of 240 to 300 ms | 18 to 28% without a lease on 6%, against 4 to 9% |
| Deferring notices at the first sample of 120 ms | Distrust took 828 to 956 ms at p99 on seeds that needed no shedding. |
| Not asking a suspected gateway for confirmation | One lying gateway degraded 58 to 66% of the time, because shedding peers made the correct one suspected. |
| A limit of twelve unanswered requests | Dense retries reached it after 630 ms of a roaming gap, and leases lapsed. It is now a time. |
| Retries after 100, 300 and 600 ms | A dead gateway and one lost frame ended a lease. On an idle channel they now follow after about 105, 215 and 430 ms. At 100, 180 and 315 ms on a busy one too, one of ten seeds of `tenth-of-radio` collapsed. |
| Dense retries after any recent miss, together with a cap on advice that another gateway's contradicts | `tenth-of-radio` collapsed on five of five seeds, because its advised delay is often under 20 ms. |
| Treating every rise of the delay as a queue | A step of the round trip to 300 ms ended trust for minutes, [as once before](bugs/long-round-trip-counts-as-overload.md). A steady delay without loss now counts as the path's. |
| A timestamp of 16 bits | The deterministic simulation found that one very late sync deferred a robot's certificates for good. |

## Four faults that fresh seeds showed

| Fault | Change | Before | After |
|---|---|---|---|
| A healthy radio's losses were near the 0.3% from which a gateway reports them. Half a site then retried densely, and overloaded a tenth of the radio. Counting no queued retry as a loss did not help. | Outages under 300 ms need 1% of the syncs. | `tenth-of-radio` collapsed on 2 of seeds 401 to 430. | On none of seeds 401 to 490 |
| After a gateway's death, every second retry went to it, and waited longer each time. A roaming gap and one lost frame then ended a lease. | A gateway with more misses than the others gets the short timeout for every retry. | 3 of 24 seeds | 0 of 24 |
| A starting robot has no report of losses, so it fell silent after about 13 frames. A burst of 25 frames then lasted 8 to 16 s. | It falls silent only after 32 requests. | `roaming` missed its limits on 5 of 10 seeds. | 0 of 10 |
| A robot kept the round trips of a gateway whose echo it had found to be false. | It discards them if the echo is 600 ms too old. | Over 0.1% degraded on 2 of seeds 13 to 60, and on seed 1 | On 1 of those, and not on seed 1 |

The last change was within the noise, and is removed: the worst of seeds 1 to 20 has 0.03% without it, and 0.04% with it. Discarding at any excess also hit correct gateways behind a queue,
and one cold boot in 27 was then degraded for 7.9%. A robot also keeps
its samples while it sheds, and those of its only gateway. That has no measured gain.

## A second reading

Traces of every frame showed one pattern behind the misses: a short queue made robots send more, and admission then overshot.
In `roaming-gaps` an access point went from 56% to 137% of its capacity within a second, 56 points of it retries. The full queue counted as an overload at once, so its
robots shed all proofs for 2.5 s on an idle channel. Their neighbours at other access points repeated requests 28 times, and overloaded those.

Each row adds to the ones above, on seeds 1 to 3. *Narrow* is the time with a lease [behind a narrow downlink](bugs/narrow-downlink-ends-all-leases.md), in 8 s windows.

| Change | Figure | Before | After |
|---|---|---|---|
| A full queue sheds only extra syncs at first, dense retries end at 50 ms, and a request for an overdue refresh backs off at once | `roaming-gaps`, steady limited % | 4.8 to 8.5 | 0.005 to 0.07 |
| Requests back off after dropped fragments too, and a retry keeps the robot's last report | Narrow, 48 s after a change | 0 | 38 to 95 |
| A failed time measurement waits 30 to 60 s in an overload | The same | 38 to 95 | 87 to 96 |
| An overload that only reports show ends 2 s later, and a silent gateway is polled once a second | Narrow, steady | 78 to 95 | 91 to 100 |
| A robot without a lease asks only at its scheduled renewals, instead of after a random backoff | 5%, steady without a lease, % | 2.4 to 9.0 | 0.5 to 2.3 |
| Certificates are deferred from 200 ms instead of 170 | The same | 0.5 to 2.3 | 0.2 to 1.4 |

A random backoff left the channel half idle, and then admitted robots back to back. They kept renewing together, and the gaps between their groups
looked like the end of the overload. Scheduled renewals have uniform phases.

| Further change | Figure | Before | After |
|---|---|---|---|
| A report counts only from 50 ms of unexplained delay. Less was the certificate's own airtime, and kept a free channel from looking idle for 2 s. | Seeds of ten that miss the recovery within 3 s | 1 to 2 | 0 |
| That allows a probe after 500 ms of idleness instead of 200. The end of the overload repeats a lost push. | 5% with 160 robots, worst incident of ten seeds | 6.2% | 1.9% |
| A robot polls its primary when only the backup reports a pending revocation | Distrust p99 in `incident`, worst of ten seeds | 438 ms | 199 ms |
| The short timeout applies to a gateway that left a request unanswered, whatever its misses. Peers' requests had given the live gateway more misses than the dead one. | Leases that lapse after a gateway's death | 1 of 3 seeds | 0 of 5 |
| A gateway checks six times, not once, whether the holders of a notice have left the other gateway | Distrust p99 with withheld notices, seed 2 | 1,106 ms | 684 ms |
| After a backup's pending notice, the peer must send a new proof within 150 ms | The same, and with a dead gateway, seeds 1 to 3 | 640 to 877 ms | 324 to 553 ms |
| A retry to a restarted gateway ends the delay of its hello. It had waited up to 2 s, because the dead primary's session was still confirmed. | `gateway-failure`, degraded on the worst of seeds 1 to 3 | 0.11% | 0.009% |

| Attempt | Result |
|---|---|
| Doubling the timeout of an overdue refresh at once where losses last, and not pushing a 2 s old proof again | `early-contacts` had up to 0.05% degraded time on one seed in five, against 0.01. Both are undone. |
| The whole advice in every push | A backup gateway's stale level ended the shedding. Pushes now have only the delay. |
| Keeping the last report for every sync | Reports from seconds before held the advised delay at 490 ms. |
| Probing after 500 ms of idleness, while small reports still counted | 0.4 to 1.8% limited from 3 s after the overload, against 0.1 |

## Left to do

- **The onset of an overload is a storm of 4 s.** The full queue drops 60% of the replies that carry the advice, and robots without it send
  retries (25% of the channel) and requests to peers (22%). On 5% the fleet now fits until the site first changes, so on some seeds the storm's
  tail reaches the steady window. These attempts on five seeds of the small fleet are not in the product:

  | Attempt | Without a lease when steady, % |
  |---|---|
  | None | 8.1, 0.2, 7.2, 7.1, 0.2 |
  | No extra sync while a sync is being retried | 9.2, 0.1, 2.5, 5.9, 0.2 |
  | Also shedding proofs after 0.8 s of a full queue | 7.2, 0.3, 4.8, 5.2, 0.6 |
  | Also timeouts of up to 1.1 s instead | 8.3, 0.2, 3.0, 5.5, 0.2 |
  | Also asking at every scheduled sync without a lease, instead | 13, 0.2, 2.3, 9.7, 0.3 |

  The queue must not fill at all. The next attempt is to defer certificates from the first 150 ms of uplink delay, and to count deferrals as the overload.
- **Far below the leases' demand, too little airtime is useful.** From 12 s after the drop, on one seed of the small fleet, delivered certificates
  and their requests have 85% of the used airtime on 5% of the channel, 76% on 3% and 53% on 2%. Robots lack a lease for 0.2, 35 and 88% of the steady window.
- **`failover-600` misses its target.** Its unannounced contacts take 35% of the channel, which is 85 to 95% busy before the failover. Finding the
  dead gateway adds about 30 points for a second, and the queue then sheds extra syncs, which delays every new contact. With 2 s of notice it has no degraded time.
- A revoked robot that the live gateway denies polls a dead one every 30 ms for 1.4 s.
- With a gateway that withholds notices, [one lost frame delays distrust](bugs/lost-notice-beside-withholding-gateway.md).
- Two retry policies and the levels' thresholds remain. A robot cannot tell a loss from a queue within one round trip, so one policy would either miss P5
  under bursts of loss or feed queues. That was reasoned, and not measured again.
- nl80211 was tested only against the kernel's generic netlink and a scripted reply, without a Wi-Fi device.
