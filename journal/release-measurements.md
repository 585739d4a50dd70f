# The measurements of version 0.5.0

| Tables | Commit | Conditions |
|---|---|---|
| Operator commands, backups, audit search; a replica's restart and slow links; bursts with failures and slow links; the robot core; suites; travel time | `b2db7cbb` | Four benchmarks at a time on separate cores of 32 |
| Disk use | `8d1e0574` | A loaded machine |
| Memory under faults | `227e767b` | A loaded machine |
| Decision throughput, feeds, 300 epochs, the gateway's capacity and overload, the second `large-site` run | `3d748275` | One at a time, but both overload runs at once and the epochs beside the bursts. The host withheld 650 core-seconds in 16 minutes |
| Field, the bindings, the detection call | `51a3a68e` | The host withheld 1,060 core-seconds in 8 minutes |
| Fleet, faults, the first `large-site` run | `b31f21f2` | The host withheld 1,260 core-seconds in 15 minutes |
| Radio, its sweep (seed 9301), limited time, impostors, the overload model | `5c0bd4b4` | Virtual time |

The grant table's memory was not measured again. The cells, the proxy, the WAN cut and the scale run were measured with their own changes.

## Distorted runs

Running five fleet cases at a time was a mistake: they averaged 21 cores, beside what the host withheld. We had no time to run them alone, so the tables have these runs as they were.
Alone, the reference workload had [none of their outliers](release-comparison.md). These cases had a generator that was over 1% late:

| Case | Late, %, on seeds 9201 to 9203 |
|---|--:|
| `cold-keys` | 0, 0, 1.51 |
| `crowded` | 0, 0, 6.16 |
| `crowded-zone` | 0, 2.01, 0 |
| `dense` | 0, 2.83, 0.03 |
| `dense-stall` | 0.02, 1.5, 0.4 |
| `lan+30s` | 4.49, 6.44, 0.01 |
| `lan+byzantine+30s` | 4.47, 5.08, 0.04 |
| `lan+byzantine+incident+lan-acknowledgement` | 3.44, 7.63, 0.13 |
| `lan+flood+30s` | 5.44, 3.87, 0.04 |
| `lan+silent-replicas+30s` | 5.64, 0.36, 0.05 |
| `lan+slow-replicas+30s` | 3.13, 0.64, 0.02 |
| `lan+stall-3s+lan-recovery` | 4.26, 0.12, 0.67 |
| `warehouse+approaching+30s` | 1.37, 0, 0.04 |
| `warehouse+cold+30s` | 3.96, 0.93, 2.55 |
| `warehouse+cold+boot` | 3.8, 1.1, 10.61 |
| `warehouse+steady+byzantine` | 2.12, 0.01, 0 |
| `byzantine-gateways` | 0.92, 32.21, 25.23 |
| `compromised-robots` | 1.01, 31.22, 25.11 |
| `proposers=delay_messages` | 0.48, 4, 52.24 |
| `proposers=equivocate` | 1.03, 38.45, 37.74 |
| `proposers=false_height` | 2, 34.65, 18.02 |
| `proposers=flood_messages` | 0.13, 5.27, 7.71 |
| `proposers=intermittent_signatures` | 0.11, 35.41, 11.02 |
| `proposers=malform_messages` | 0.56, 36.82, 5.32 |
| `proposers=sign_stale_state` | 0, 32.27, 0 |
| `proposers=withhold_signatures` | 0, 35.78, 0 |

A late generator does not explain every miss. Recovery on `lan` took 1,160 and 1,560 ms with a generator under 1% late, against 790 to 810 in version 0.3.0, and one recovery on `warehouse`
took 1,980 ms. A killed gateway slowed 9 robots and 1. We did not isolate the causes. Three further runs of `5c0bd4b4`, one at a time on 16 cores of a loaded machine,
showed both again: recovery on `lan` took 60 and 1,900 ms (seeds 9201 and 9203), and the killed gateway slowed 2 robots (seed 9201).

## Other runs

- `large-site` at `92a432c3`, directly before the run of `b31f21f2` and with the same seed, had a p99 of 122, 178, 92 and 102 ms. So the bad run of `3d748275`, with 4.5% degraded time before the kill and 11.7% after it, was probably its host's.
- The C peer check took 139 ns at `b2db7cbb` and 134 at `3d748275`, because the slew check had added three clock reads. `3b0632f4` usually skips them. The socket's check took 104 and 99 µs in those runs, and the agent 16.9 and 17.1 MiB.
- We kept only the end of the output of both failed capacity runs, so their p99 with 200,000 robots is lost. The second one's verifying robots had 530 ms.
- Recovery from overload is the time until under 1% is degraded. With eight threads, 4 to 9% were degraded again 5 s after the half-core period.
- A first run with 300 epochs reached our timeout of 240 s. The test needs 247.
- A soak run of `257bec42` had no violation either. Its gateways used at most 30 MiB.
