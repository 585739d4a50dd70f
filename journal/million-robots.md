# 1,000,000 robots on 1,000 machines

`scale-rehearsals.md` ended with two failed halves: replicas that committed 2.3 blocks a second in the burst, and fleet hosts that were
73% busy. The next section has the conditions and results of the run that followed the block log, hashed proposals and mailboxes.

## 1,000,000 robots on 1,000 machines

Seven replicas with default settings served 1,000,928 simulated robots, in one run of commit 37e86d3. No promise from P1 to P4 was
violated, and no robot lost its lease outside a deliberate stall. Misses are in bold.

| | Limit | Fleet | Median site | Worst site | Sites over the limit, of 992 |
|---|--:|--:|--:|--:|--:|
| Renewal p99, steady (ms) | 300 | 213 | 212 | **301** | 1 |
| In the 10 s with 5,000 separate revocations in 5 s | 300 | 219 | 217 | **430** | 14 |
| 3 to 9 s after all replicas stalled for 3 s | 300 | 213 | 212 | **350** | 2 |
| Degraded time before the stall (%) | 0.01 | 0.00003 | 0 | **0.018** | 1 |
| Recovery from the stall, peers included (ms) | 1,500 | | 400 | **2,670** | 63 |

The site with 430 ms ran on a host that lost 44% of its CPU time to other tenants. In the burst, the acknowledgement p99 was
1,311 ms, and the p99 from submission to distrust was **578 ms** (target 500).

The replicas had eight cores each, and two signed stale state and equivocated. Each of 992 two-core hosts ran a site of 1,009 robots on
the `warehouse` radio, and its two gateways. Round trips were 40 ms between replicas and 70 ms to the sites, with 12,500 decisions a minute.
The run is lighter than the reference workload: sites are equal and share a host with their gateways, the burst is spread over the
fleet, the links add no loss, and the checker does not pool the replicas' signatures.

### The current version with the same 1,984 gateways

That run has not been repeated since the attestation interval fell from 155 to 100 ms. One smaller run had the same gateways, decisions and
faults. It measured 26 sites of 138 robots with three neighbours each; the other sites ran on overloaded hosts, and only loaded the replicas.

| | Median site | Worst site |
|---|--:|--:|
| Renewal p99, steady (ms) | 179 | 196 |
| In the burst | 177 | 195 |
| Recovery from each of four stalls (ms) | 370 to 890 | 1,070, 1,020, **3,270**, **1,570** |

## Layout

| Option | Result |
|---|---|
| 300 uneven sites across hosts, as in `1m.toml` | Not run. Every key proof now crosses one gateway, so a site of 10,000 would send one host about 100,000 datagrams a second. A two-core host's tunnel carries 16,000. |
| One site on each host | Chosen. Lighter for gateways, but heavier for replicas, which serve 1,984 gateways instead of 600. |

## Rehearsals

Both had the final replicas, 992 sites, 1,984 gateways and every decision, and ran once.

| | Full sites (e57892a) | Small sites (37e86d3) |
|---|--:|--:|
| Enrolled robots | 1,000,928 | 59,520 |
| Running robots | 16 sites of 1,009 | 992 sites of 60, on 16 hosts |
| Steady p99, median and worst site (ms) | 213, 222 | 213, 1,020 |
| Burst p99 | 219, 260 | 219, 371 |
| Recovery (ms) | 430, 970 | 420, 12,990 |
| Blocks a second in the burst; acknowledgement p99 (ms) | 3.9; 1,262 | 3.9; 1,303 |
| Median fleet host busy; generator late | 33%; 0.03% | 59%; 4.8% |
| Time signatures a second at boot | 320 | 2,790 |

The first passed every limit. It lacked one load: gateways without robots ask for no quorum time. The second added that, and the
replicas carried it. Its worst sites were on hosts whose generator was late for up to 78% of a window, with 3,720 robots and 124
gateways each, so I did not count them. That was too quick for recovery: the large run had slow recoveries on idle hosts, and this
noise could hide them. Sixteen sites were too few to show what happens to one site in fifteen.

A first attempt at the second rehearsal measured nothing, because its start time was chosen by hand and had passed. After that the
operator's host announced the start time, and the large run had no manual step between the start of the hosts and the results.

Enrolling the million took 113 s with 40 ms between the replicas, and 40 s without.

## The run

It held 2,048 cores for 18 minutes, ten of them for starting the hosts.

- Recovery has three groups: 859 sites under 0.6 s, about 60 near 0.9 s, and 70 from 1.4 to 2.7 s. When the replicas resumed, 9 to 17 sites
  had an overdue revocation (R8), and at most one did a second later. R8 alone therefore does not explain the third group.
- Twelve sites with a punctual generator had a burst p99 of 301 to 350 ms. Their maximum was 359 to 409 ms, about one attestation
  interval above the usual tail. With two Byzantine replicas a lease needs all five others, so one late or lost chain value would do that.
- Only the Byzantine replicas' feeds were suspended, about 8,600 times in the ends of the logs that were kept.
- Time signatures stayed above 1,400 a second until 29 s after the first robot booted, and were at most 170 from the burst on.
- The Byzantine replicas reached 1,052 MiB. They run the fault injector's build, so the sizing figure is the correct ones' 791 MiB.

## The question for the sync protocol

One machine carries about 50,000 full robots, so it cannot show whether every site of 1,000,000 keeps a renewal p99 under 200 ms and
recovers from a stall within 500 ms, when the replicas' links have delay, loss and packets of 1,500 bytes. Nor can it show where the time goes
on hosts of unequal speed. A rehearsal has the final replicas, all gateways and decisions, and a few fleet hosts at their final load.
Its purpose is to find the fewest hosts that carry the million.
