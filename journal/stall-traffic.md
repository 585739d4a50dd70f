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
