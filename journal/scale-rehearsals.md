# Rehearsing 1,000,000 robots on 1,000 hosts

The large run costs an estimated 650 core-hours and can be made once, so it was rehearsed on 30 hosts in two halves:
22 fleet hosts with their full share of robots, and the replicas with all 300 sites, about 1,300 gateways and every
decision, but only one host's robots. `scale.md` has the conditions. Both halves failed, so the large
run was postponed; `million-robots.md` has it.

## Fleet hosts

| Commit | Pool of peers | Median host busy | Its packets a second | Generator late | Recovery by site, ms |
|---|--:|--:|--:|--:|---|
| 46d67a3 | 1,000 | 73% | 3,981 | 1.2% | 930, 3,090, 1,470, 870, 820, 840 |
| 833af1c | 200 | 69% | 1,873 | 0.46% | 990, 1,020, 910, 900, 810, 850 |

The rows differ in commit and hosts as well as in the pool, so they do not isolate it. In the first, the generator was up
to 1.4 s late. Early work doubles a robot's key proofs for its first 40 s, which is most of the run. The busiest of 22
hosts was at 85 to 88%, so some of 992 will saturate, and the limits apply to the worst site.

## Replicas

| Commit | Stolen CPU time on correct replicas' hosts | Steady p99, ms | Burst acknowledgement p99, ms | Degraded in the burst |
|---|---|--:|--:|--:|
| 46d67a3 | 36% on one | 212 | 6,652 | 3.2% |
| 833af1c | 12, 26 and 36% on three | 180 | 5,800 | 1.1% |

A starved host sent 4,000 to 6,500 packets a second where the others sent 11,000. With two Byzantine replicas, every lease
needs it. The second run was meant to separate that from a limit of the protocol, on the guess that new hosts would be
healthy. They showed under 1% of stolen time during the enrolment, and lost their share only under the gateways' packet
load. The other suspect is block throughput: 512 decisions at most four times a second, less with
wide-area rounds, against 1,208 decisions a second. A backlog of 3 s stops sites under R8, and robots did slow down only
after the burst's end.

A third pair of runs had no gateways, so it isolates agreement. Both used the same four-core hosts and round trips, one run each.

| In the burst | 4a2836b | 833af1c |
|---|--:|--:|
| Blocks a second | 5.5 | 2.3 |
| Decisions pending after 4 s, on correct replicas | 118 to 298 | 1,073 to 1,421 |
| Acknowledgement p50, ms | 1,155 | 1,835 |
| Acknowledgement p99, ms | 1,483 | 2,900 |

So blaming the hosts alone was wrong. At 2.3 blocks a second, the limit of 512 decisions is about the offered load, although
the ledger threads were only 38 to 68% busy. The gateways' load then adds to a cluster without headroom. Why a block takes 430 ms
when pacing allows 250 is not known.

Before the large run: restore the burst's block throughput, choose replica hosts by their stolen time under packet load,
and make a simulated robot cheaper.
