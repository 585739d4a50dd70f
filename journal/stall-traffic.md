# What robots send during a stall

## Problem

The run with 1,000,000 robots showed 2.5 times the usual airtime during a 3 s stall. No scenario combined a stall with a share of the radio.
On a tenth, recovery took 5.1 to 13.2 s in 16 of 16 seeds: a renewal storm that outlasts the stall.

| Time in the stall, idle radio | Polls and their refusals, us for each robot-second | Cause |
|---|--:|---|
| 0 to 1.5 s | 300 to 900 | A stalled gateway refused a robot for 80 ms, so that it would try another. Both did, so each renewal took three exchanges. |
| 1.5 to 3 s | 1,400 to 2,500 | Robots with the last lease polled both gateways at 25, 50, 100 and 200 ms, and then one every 300 ms. |

The polls served no purpose, because gateways already pushed the end of a stall. A tenth has about 550 us to spare.

## Change

- A gateway that has nothing newer in a stall says so with its own refusal, which promises the push. The robot then sends only its scheduled
  syncs, to its gateways in turn, so that two of them push. If both pushes are lost, the next sync ends the wait.
- Only a scheduled renewal is refused for a failover, and the poll that follows is served anywhere. That needs no state for each robot.

| Virtual time, two Byzantine replicas | Before | After |
|---|---|---|
| Recovery on a tenth, 240 robots, 16 seeds | 5.1 to 13.2 s | 0.20 to 0.29 s in 12, and 5.8 to 9.1 s in 4 |
| Peak airtime on an idle radio, 8 seeds | 3,550 to 4,120 us | 2,450 to 3,120 us, which is the push |
| Recovery on an idle radio, 32 seeds | 110 ms in 27, and 430 to 500 in 5 | The same, to 520 |

The two changes were measured only together.

## Other faults on a tenth

The same search with other faults found that nearly each started an overload that outlasted the run's last 13 s. The table has the
limited time in seconds for each robot, with 160 robots, 50 decisions a minute and seeds 1 to 4 (1 to 8 for a dead gateway). Each row adds one change.

| Change | A gateway dies | It restarts after 1 s | All replicas restart after 3 s | Both gateways pause for 3 s | The radio fails for 3 s |
|---|---|---|---|---|---|
| None | Up to 8.7 | 8.9 to 12.5 | 8.5 to 12.4 | 11.3 to 12.6 | 6.2 to 11.8 |
| A sync that meets a restarted gateway goes to the other. It used to fetch only the lease there, and all its proofs then needed repair. | | 11.4 to 11.9 | The same | The same | The same |
| In its first 6 s, an overload ends below a delay of 80 ms instead of 10. A channel that is 70% busy never counted as idle. | 2.0 to 6.6 in three | 7.5 to 8.9 | 4.8 to 6.1 | 7.7 to 10.9 | 3.4 to 4.9 |
| A retry at another gateway reports no loss. A death used to start the dense retries, six a second behind a queue of 100 ms. | At most 0.01 | 0 to 9.0 | The same | The same | The same |
| An outage of the whole site is no roaming gap. With a change of the retries from elsewhere. | At most 0.01 | 2.3 to 11.1 | 5.7 to 7.2 | 7.3 to 8.6 | 4.3 to 7.8 |

On an idle radio, the first of these halves the extra frames of a gateway's restart, from about 30 to 15 for each robot.

| What failed | Result |
|---|---|
| The limit of 80 ms throughout an overload, or until its first relapse | On 5% of the radio, robots lacked a lease for up to 7% of the time, instead of 2.3 |
| That limit for 9 s | Up to 4.5%, and no faster recovery |
| Deferring the checks of a session after a gateway's restart, by the advised queueing delay | No limited time on eight seeds. After the formats shrank, the delay no longer showed the small channel, and six of eight collapsed. |
| Deferring them by up to 2 or 4 s, and sending a hello first, which saves six of eleven frames | No limited time on seven or eight of twelve seeds. But one forged datagram then takes a gateway out of use for that long, which `forged_sessions` forbids. |
| Shedding extra syncs as soon as the queue has 150 ms | No gain |
| A second retry after 300 ms instead of 80, or no short timeout for a doubted gateway behind a queue | No gain beyond the noise |

## What stands in the way

After a fault that ends all leases and chains, each robot needs a certificate: 0.75 s of a tenth, on top of a usual load of 65%. So the limit is about 2 s.
The queue is full within 0.5 s, and retries and repairs of proofs then take half of the channel for 2 s, until both gateways have told each robot to shed.
A gateway that paced the pushes at the end of an outage by the access point's queue would avoid that, but it has no sample of the queue until robots answer.

A gateway's restart costs each robot eleven frames, or 1.3 s of a tenth, because its claim to have lost the session is not authenticated. It derives
the same key again, so a hello that is small enough to send at once would need only the robot's ID, if gateways stored the public keys.
