# The measurements of version 0.5.0

| Tables | Commit | Conditions |
|---|---|---|
| Operator commands, backups, audit search; a replica's restart and slow links; bursts with failures and slow links; the robot core; suites; travel time | `b2db7cbb` | Four benchmarks at a time on separate cores of 32 |
| Disk use | `8d1e0574` | A loaded machine |
| Memory under faults | `227e767b` | A loaded machine |
| Decision throughput, feeds, 300 epochs, the gateway's capacity and overload, the second `large-site` run | `3d748275` | One at a time, but both overload runs at once and the epochs beside the bursts. The host withheld 650 core-seconds in 16 minutes |
| Field, the bindings, the detection call | `51a3a68e` | The host withheld 1,060 core-seconds in 8 minutes |
| Fleet, faults | `fde88080` | Four at a time. The host withheld 33 core-seconds in the 11 minutes of seeds 9301 and 9302, and 652 in the 6 minutes of seed 9303 |
| The replaced fleet and fault tables, the first `large-site` run | `b31f21f2` | The host withheld 1,260 core-seconds in 15 minutes |
| Radio, its sweep (seed 9301), limited time, impostors, the overload model | `5c0bd4b4` | Virtual time |

The grant table's memory was not measured again. The cells, the proxy, the WAN cut and the scale run were measured with their own changes.

## Distorted runs

Running five fleet cases at a time was a mistake: they averaged 21 cores, beside what the host withheld. The fleet and fault tables were [measured again](#the-second-measurement-of-fleet-and-faults). The field tables keep their runs.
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

## The second measurement of fleet and faults

The tables of `b31f21f2` had a load generator that was up to 52% late, so they measured the overloaded host, and `benchmarks/fleet/tables.py` does not reuse such reports.
We measured both pages once more at `fde88080`, four cases at a time on seeds 9301 to 9303, having decided to publish the result whatever it was.
The commit, the seeds and the concurrency all differ, so the change cannot be attributed to one of them. None of the 81 runs had a violation.

One generator fell behind: `lan+stall-3s+lan-recovery` on seed 9303, 1.37% late. `tables.py` would repeat that run. We did not, and the table has it.
The others were at most 0.70% late, and at most 0.08% on seeds 9301 and 9302. These misses remain:

| Miss | Seeds 9301 to 9303 | Target | Generator late, % |
|---|--:|--:|--:|
| Recovery from a 3 s stall on `lan`, ms | **1,080**; 60; **2,190** | 500 | 0.07, 0.05, 1.37 |
| Robots slowed by a killed gateway | **1**, 0, **2** | 0 | 0, 0, 0.02 |
| Steady renewal p99 on `warehouse`, ms | **111**, **113**, **113** | 95 | 0, 0, 0 |
| Robot CPU, µs/s | **199**, **198**, **210** | 100 | 0, 0, 0 |
| Acknowledgement p99 on `lan`, ms | **979**, **971**, **971** | 850 | 0, 0, 0 |
| Renewal p99 with two paused replicas, relative to no fault | **1.27**, **1.27**, **1.82** | 1.25 | 0, 0, 0.36 |
| The same with two late replicas | 0.97, 0.96, **1.74** | 1.25 | 0, 0, 0.29 |
| Renewal p99 of `compromised-robots`, ms | **inf**; **inf**; **inf** | 300 | 0, 0, 0.19 |

The first two occurred on seed 9301 with a punctual generator, so host overload does not explain them. Their causes are still not isolated.
Recovery on `warehouse` took 110, 100 and 590 ms (target 1,200).

### Replaced tables of `fleet.md`

Seeds: 9201, 9202, 9203. No run had a violation. They were in real time, and the load generator was at most 10.61% late.

| What | Case | Measured | Target |
| --- | --- | --: | --: |
| Worst site's renewal p99, ms | `warehouse+steady+byzantine` | **220**, **116**, **112** | 95 |
| The same on `lan` | `lan+byzantine+30s` | **358**; **1,012**; 43.8 | 75 |
| Degraded time, % | `warehouse+steady+byzantine` | **0.218**, 0, 0 | 0.01 |
| Speed-limited time, % | `warehouse+steady+byzantine` | 4.17, 2.83, 2.66 | 4.5 |
| The same with robots listed as approaching for 2 s | `warehouse+approaching+30s` | 0.00075, 0.00014, 0.00023 |  |
| Frames per robot-second | `warehouse+steady+byzantine` | 7.74, 7.62, 7.61 | 14 |
| Airtime, µs per robot-second | `warehouse+steady+byzantine` | 1,087; 1,062; 1,050 | 2,400 |
| Bytes per robot-second | `warehouse+steady+byzantine` | 1,949; 1,872; 1,803 | 4,000 |
| Robot CPU, µs/s | `warehouse+steady+byzantine` | **284**, **260**, **190** | 100 |
| Server CPU, µs per scheduled renewal | `warehouse+steady+byzantine` | 1,313; 1,254; 927 |  |
| Contact to trust, p99, ms | `warehouse+steady+byzantine` | **184**, 98.8, 92.2 | 150 |
| The same without pair keys | `warehouse+cold+30s` | **741**, 254, **307** | 300 |

| What | Case | Measured | Target |
| --- | --- | --: | --: |
| The site's renewal p99, ms | `warehouse+byzantine+incident` | **356**, 115, 125 | 150 |
| Its bytes per robot-second | `warehouse+byzantine+incident` | 3,551; 3,168; 3,102 | 10,000 |
| Its contact to trust, p99, ms | `warehouse+byzantine+incident` | **348**, 104, 120 | 150 |
| Acknowledgement p99, ms | `warehouse+byzantine+incident` | 1,106; 1,081; 1,098 | 1,200 |
| The same on `lan` | `lan+byzantine+incident+lan-acknowledgement` | **983**; **1,024**; **983** | 850 |

| What | Case | Measured | Target |
| --- | --- | --: | --: |
| Robots slowed by killing the proposer | `warehouse+kill-proposer` | 0, 0, 0 | 0 |
| By killing one gateway of each site | `warehouse+kill-gateway` | **9**, 0, **1** | 0 |
| By a 1.5 s stall of all replicas | `warehouse+stall-1500ms` | 0, 0, 0 | 0 |
| Recovery from a 3 s stall, ms | `warehouse+stall-3s` | **1,980**; 660; 260 | 1,200 |
| The same on `lan` | `lan+stall-3s+lan-recovery` | **2,280**; **1,160**; **1,560** | 500 |
| All boot at once: 99% leased, ms | `warehouse+boot` | 1,800; 1,700; 1,800 | 3,000 |
| The same without pair keys: 99% trusted, ms | `warehouse+cold+boot` | 2,900; 3,000; 2,600 | 5,000 |

| What | Case | p99, ms (target 75) |
| --- | --- | --: |
| No fault | `lan+30s` | **197**; **1,130**; 32.1 |
| Two replicas are 500 ms late | `lan+slow-replicas+30s` | **135**, 42.8, 44 |
| Two are paused | `lan+silent-replicas+30s` | **258**, 54.3, 46.3 |
| 5% of robots send 1,000 requests a second | `lan+flood+30s` | **717**, **264**, 33 |

### Replaced tables of `faults.md`

Seeds: 9201, 9202, 9203. No run had a violation. They were in real time, and the load generator was at most 52.24% late.

| What | Case | Renewal p99, ms (target 300) | Longest acknowledgement, ms (target 3,000) | Latest deadline of trust after it, ms (target 2,500) |
| --- | --- | --: | --: | --: |
| Sign stale state | `proposers=sign_stale_state` | 129; **1,114**; 137 | 1,097; 1,590; 1,132 | 1,999; 1,703; 2,049 |
| Equivocate | `proposers=equivocate` | 156; **1,860**; **1,057** | 1,466; 1,943; 1,751 | 1,948; 1,827; 1,946 |
| False height | `proposers=false_height` | 156; **1,868**; **444** | 1,155; 1,690; 1,244 | 1,964; 1,750; 1,834 |
| Withhold signatures | `proposers=withhold_signatures` | 120; **1,671**; 164 | 1,556; 2,297; 1,578 | 1,920; 1,572; 1,911 |
| Intermittent signatures | `proposers=intermittent_signatures` | 143, **741**, **627** | 1,398; 2,202; 1,376 | 1,888; 1,754; 1,933 |
| Delay messages | `proposers=delay_messages` | 155, 185, **889** | 1,751; 1,855; 2,039 | 1,677; 1,720; 1,572 |
| Flood messages | `proposers=flood_messages` | 139, 163, **346** | 1,262; 1,489; 1,412 | 1,920; 1,664; 1,854 |
| Malform messages | `proposers=malform_messages` | 143, **881**, **664** | 2,487; 2,859; 2,519 | 1,891; 1,646; 1,980 |

| What | Case | Renewal p99, ms (target 300) | Degraded, % |
| --- | --- | --: | --: |
| Byzantine gateways | `byzantine-gateways` | 197; **inf**; **1,466** | 0.00952, 17.6, 5.75 |
| Compromised robots | `compromised-robots` | **inf**; **inf**; **inf** | 2.81, 17.3, 14 |

## Other runs

- `large-site` at `92a432c3`, directly before the run of `b31f21f2` and with the same seed, had a p99 of 122, 178, 92 and 102 ms. So the bad run of `3d748275`, with 4.5% degraded time before the kill and 11.7% after it, was probably its host's.
- The C peer check took 139 ns at `b2db7cbb` and 134 at `3d748275`, because the slew check had added three clock reads. `3b0632f4` usually skips them. The socket's check took 104 and 99 µs in those runs, and the agent 16.9 and 17.1 MiB.
- We kept only the end of the output of both failed capacity runs, so their p99 with 200,000 robots is lost. The second one's verifying robots had 530 ms.
- Recovery from overload is the time until under 1% is degraded. With eight threads, 4 to 9% were degraded again 5 s after the half-core period.
- A first run with 300 epochs reached our timeout of 240 s. The test needs 247.
- A soak run of `257bec42` had no violation either. Its gateways used at most 30 MiB.
