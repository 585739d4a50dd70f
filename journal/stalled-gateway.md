# A gateway whose certificate has stopped advancing

A gateway without an uplink served its ageing certificate for 3 s. No robot slowed in `lost-uplink`, but the p99 was
1,737 and 807 ms in two runs, because lease age counts as latency.

| Option | Result |
|---|---|
| Refuse until the certificate advances | In a stall of the replicas all gateways would refuse, and robots would lose up to 2 s of lease. Not built. |
| The robot asks another gateway after an old lease | It downloads twice, and older agents gain nothing. Not built. |
| Refuse each robot for 80 ms (chosen) | A refusal already makes a robot probe its other gateways. The p99 was 116, 107 and 119 ms in real time, seeds 1 to 3. |

The cost is the same wait in a stall of the replicas. With three replicas paused for 1 s, degraded time stayed at 0. For
2 s, it went from 0 to 0.001% (virtual time, 600 robots, seed 1). In `stall`, it went from 1.87% to 1.90%.
