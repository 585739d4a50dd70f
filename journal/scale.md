# Scaling to 1,000,000 robots

The question was whether seven replicas serve 100,000 and then 1,000,000 robots. Current figures and hardware are in
`docs/performance/scale.md`. These are the bottlenecks in the order found.

## 1. The simulator collapsed before the product did

The first run had one site of 10,000 robots on ten two-core hosts. 241,239 renewals were missing and 8,021
succeeded. I blamed the tunnel between hosts, which did use 0.75 cores. But the kernel had dropped 1.8 million
datagrams at full *local* sockets. A fleet thread read one small datagram per socket per iteration, to save a system
call, and fired every due timer. Once an iteration took a second, robots retransmitted what was waiting in their own
sockets. `journal/simulator.md` has the two fixes.

## 2. Packets between hosts

A two-core host saturated at about 16,000 tunnelled packets a second. A site of 10,000 changes twice a second, so every
renewal is a full certificate of 11 datagrams. A robot with eight gateways fetched nearly all of them from other hosts,
and a pool of 1,000 peers put a quarter of its contacts there.

| Setting | Fleet | Result |
|---|---|---|
| 8 gateways per robot, pool of 1,000 | 10,000 | Collapse, together with bottleneck 1 |
| 2 gateways, pool of 200, one fleet thread | 10,000 | p99 795 ms; the thread averaged 0.75 cores on slow hosts |
| 2 gateways, two threads, timer batches, shorter peer proofs | 100,000 | Worst site 121 ms, recovery 1,350 ms, generator lag p99 29 ms |
| 1 gateway, otherwise the same | 100,000 | Worst site 162 to 207 ms, recovery 740 to 950 ms, lag p99 11 to 16 ms |

Only the last step changed one thing. It halves the tunnel's packets (2,547 to 1,262 a second on one host) and so speeds
up recovery, but the steady tail is worse, probably because a robot cannot leave a gateway whose host is slow. Both are
artefacts of these hosts; a real site should give every robot two gateways.

## 3. Host clocks

Clocks differed by up to 19 ms from the reference at boot, and by 44 ms after 22 minutes. Lease age is part of
renewal latency, so that is as large as the figure itself. `scripts/scale/clock_offset.py` steps each host before a run.

## 4. A replica's packets to its gateways

To test the servers of a million robots cheaply, I enrolled them all, started 1,256 gateways on 100 hosts, and ran
the full decision load with one site's robots.

| `attestation.interval_ms` | Packets a second at a replica | Its tunnel thread | Enrolling 1,000,000 |
|--:|--:|--:|--:|
| 50, during enrolment | 28,000 | 69% | 138 s |
| 100, with 208 decisions a second | 21,000 | 40% | 54 s; 46 s with gateways started at the end |

The replica itself stayed near half a core. Its load does not follow the number of robots, but it does follow the
number of gateways. Two gateways per site would halve it; the tunnel forced one per fleet host.

## 5. A replica's bandwidth in a burst (continued in 8)

At 1,200 single-entry decisions a second, the largest site's p99 rose from 155 to 475 ms (236 to 541 in the other run).
I expected the attester to be busy signing receipts, but no replica thread exceeded 42%. One replica sent 40 MB/s, the most
that I saw any host send. By estimate, the proposer needs 19 MB/s for blocks (2.6 kB per decision to six peers), and every
replica 18 MB/s for new attestations (2.7 kB per change to 5.5 gateways on average). That points to bandwidth, but I
did not confirm it by changing it. Not tried: batched revocations, proposals that name decisions by digest, and one
feed per site that its gateways share.

## 6. The first attempt at a million robots

It did not take place. 1,000 hosts were started, then stood idle for 14 minutes while the work was interrupted. I began
the set-up without checking the machine time left, and it ran out before any robot booted. Nothing was measured, so this
says nothing about whether the hosts would have been the limit. It also cancelled a repeat of the wide-area run on
larger hosts. The whole run should have been queued together with the start of the hosts.

## 7. Replica memory

In the first 30-minute run, gateways stayed at 17 MiB, but a replica grew linearly from 24 to 54 MiB. I guessed that
redb's 64 MiB page cache was filling with log pages. At 120 times the decision rate, memory indeed stopped at 86 MiB.
The registry is in memory anyway, so I tried 4 MiB. The recovery figures are three interleaved runs each, with 1,000,000
robots and 20,000 past decisions on tmpfs, on a busy machine. The two builds were also half an hour of commits apart.

| Cache | Memory after 30 min | Plateau | Restart (s) | Empty disk (s) | Steady CPU (cores) |
|---|--:|--:|---|---|---|
| 64 MiB | 54 MiB | 86 MiB | 2.6, 2.6, 2.2 | 7.9, 4.2, 7.2 | 0.55, 0.74, 0.56 |
| 4 MiB (chosen) | 28 MiB | 24 MiB | 2.2, 2.2, 2.6 | 6.4, 4.8, 6.0 | 0.64, 0.71, 0.50 |

The plateau is from the fast run, which had 600 robots. I did not repeat the benchmark with 1,000,000 past decisions.

The simulator's own memory rose for 20 minutes and then stayed near 1 GiB, or 260 KiB per robot. That fits peer caches
filling, but I did not separate them from the history and from allocator overhead.

## 8. Burst bandwidth, which was not the cause

I acted on the estimate in 5 with three changes, built together:

- Proposals name decisions by digest. A peer that lacks some asks for those.
- A block waits 2 ms for each site that the previous one changed, up to 200 ms.
- A long attestation interval spreads the sites' ticks, so that 1,300 packets do not leave at once.

I rejected a feed that a site's gateways share. Real sites have two gateways, so it would only serve these test hosts.

One run each, on the same hosts: 1,000,000 enrolled, 1,297 gateways, 100 ms ticks, and 10,000 robots without neighbours.

| | Old | New |
|---|--:|--:|
| Proposer in the burst (MB/s); packets dropped a second | 35; 150 | 16; 0 |
| Other correct replicas in the burst (MB/s) | 17 to 20 | 12 |
| Steady p50, p99 (ms) | 84, 151 | 75, 137 |
| Burst p99 (ms) | 189 | 191 |
| Decisions pending at the end of the burst | 58 | 395 |
| Recovery (ms) | 820 | 930 |

Each change moves a different row. Digests cut the proposer's excess from 17 to 4 MB/s, pacing cut the other replicas'
traffic, and spread ticks gained 9 ms. But **my diagnosis was wrong**: the old build did not reproduce the 475 ms. Pacing
also nearly filled every block, so I halved it to 1 ms per site and 100 ms at most.

## 9. One-core hosts

The plan was 1,000 one-core hosts. In the rehearsal on 100, every site's p99 was infinite and the generator was late for
39% of the time, while the replicas used 0.29 cores. The median host was 90% busy, with 43% in the kernel, 14% in the
tunnel and 11% stolen. The fastest did the same work in 25%. A profile of the shard was flat, and it became only 19% cheaper
(`journal/simulator.md`). Hosts of three cores with 2,000 robots pay for fewer wake-ups and fewer packets between
hosts per robot. They ran 100,000 robots at a p99 of 90 ms. 1,000 two-core hosts would have needed about 460 core-hours,
mostly for starting, and only 400 were left.

## 10. Quorum time when every gateway boots at once

I found this by extrapolating from 11,700 time signatures in the boot of 100,000 robots. A gateway asked ten times a
second. A replica signs 4,000 times a second in all, and only a gateway's latest batch. Above 400 gateways each replica
therefore signs a different batch, and none gets five signatures. Robots cannot accept a lease without time, so they keep
asking. No rehearsal had shown it, because robots had never run behind more than 128 gateways.

A gateway now keeps one batch open until it has a quorum. One signature for all gateways would have needed a new
certificate format, and still 2.5 kB to each. With 900 gateways and 54,000 robots on one busy machine:

| | Boot to lease, p99 | Degraded | Renewals in 12 s |
|---|--:|--:|--:|
| Up to ten open batches | never | 99.3% | 2,470 |
| One open batch | 1.1 s | 0.0001% | 336,195 |

## 11. A slow correct replica in a burst

The first run of 1,000,000 robots, at commit `8fcd111`, used 500 three-core hosts and 797 gateways. It made 26 million renewals without a
violation, and the steady p99 was 151 ms. In the burst, 275 of 300 sites exceeded 300 ms (worst 905), and the
acknowledgement p99 was 6.9 s. Seven sites took over 1.2 s to recover (worst 1,520 ms).

The generator was punctual and no correct replica sent over 11 MB/s. Replica 6 had a slow host: its ledger was 89% busy against 51 to
77% on the other correct ones, and it was a block behind. The liars voted, so the others committed without it. But the liars
did not attest, so every changed site's lease needed replica 6, and aged from the moment that the fastest replica left the old header.
This probably explains the 475 ms in 5 too.

| Option | Result |
|---|---|
| A 64 MiB database cache; storage was 63% of the ledger's CPU | A quarter of the reads, but no time: the ledger was busy for 4.7, 4.7, 4.6 of 5 s against 4.5, 4.6, 4.6. No gain on separate hosts either. Dropped. |
| Not verifying a decision again when it is applied | 8% of the ledger's CPU. Not built. |
| Attesting a decided block before it is on disk | Changes R1 and its crash cases. Not built. |
| The proposer waits for slow peers | Caps throughput at the slowest peer, and leaves one block of skew. Not built. |
| The attester holds a large block's headers until its peers report it | Missed the case below, where the slow replica was ten small blocks behind. |
| The same, with an allowance that grows with the decision rate | Chosen. The receipt delay starts after the wait, so P3 is unchanged. |

Pinning one replica to one core did not reproduce the fault (174 ms; 155 with the first version), because it became the proposer and
set the pace. A 40 ms `slow_sync` on replica 6 did, with two liars, 100 sites and 4,000 revocations in 5 s on one machine:

| | Renewal p99 (ms) | Acknowledgement p99 (ms) |
|---|---|---|
| No wait | 365, 358, 338 | 872, 795, 831 |
| Wait after large blocks | 389, 338, 373; 371, 422, 391 | 836, 827, 807; 799, 799, 803 |
| Wait by decision rate (run afterwards, not alternately) | 153, 170, 211 | 1,204, 1,262, 1,327 |

The wait costs acknowledgement time, so it applies only above 250 decisions a second. The reference incident has 100.

The second run of 1,000,000 robots had a burst p99 of 134 ms and recovered in 870 ms. It does not isolate the change.
The remaining machine time allowed only 160 eight-core hosts, which start sooner and need 459 gateways, and no replica's
host was as slow as before.

## The wide-area runs

I had expected the faults to be survivable, but two liars already use the whole margin: a partition of one more replica
or its loss slows every robot until it ends. Safety held throughout. The empty replica had its snapshot after 2.1 s but
was active only after 8.9 s. It needs a block with its recovery nonce, and that block needs the vote of a liar. The power
loss came 0.9 s before its scheduled time, inside a window meant to be free of it. I report that window as it was defined
(514 ms). Latency had already risen in the burst's first second, when the largest site's hosts were near their CPU limit.

The second run gave the busy sites four-core hosts and put the seventh replica in its own location. All four windows were
at 88 to 101 ms, and the empty replica was active after 1.7 s (`journal/replica-recovery.md`). Every fault came 1.8 s after its
time in the scenario, and the replacement host started 3 s late, so the report's `recovery_ms` of 5,070 means nothing. The
power loss still fell inside the burst.

One 100,000-robot run started no robot, because I chose a start time that was too early. It became the control for
replica CPU: 0.174, 0.223, 0.227, 0.195 and 0.198 cores, against 0.181, 0.251, 0.252, 0.213 and 0.219 with robots.

## A slow burst with wide-area delay: cause not established

A rehearsal of commit `46d67a3` on 30 hosts had about 1,300 gateways, two Byzantine replicas, and round trips of 40 and 70 ms.
At 1,208 decisions a second, the acknowledgement p99 was 6.6 s. This section is from its logs and from the source. I ran no
local reproduction and no comparison with the released build, and changed no code.

| During the 5 s of the burst | Replica 5 | Other correct replicas |
|---|--:|--:|
| Host CPU time stolen (%) | 40 | 1 to 4 |
| Host CPU time idle (%) | 36 | 70 to 75 |
| Packets sent a second | 4,100 | 11,200 to 12,000 |

Every lease needed replica 5. But its feeds are not the whole explanation, because consensus slowed too. Heights in the logs
show 54 blocks in 13.8 s before the burst, and 53 in the 18.8 s around it, where pacing allows 75. If the deficit fell within
the 12 s from the start of the burst to the last missed renewal, that is 2.2 blocks a second. A block holds 512 decisions, so
the load needs 2.4. Any block period above 424 ms builds a backlog, and R8 stops a site whose revocation has waited for 3 s.
The logs do not say whether the slow host or the product lengthened the period, or whether R8 applied.

Virtual time charges no CPU, so a run of this load in it would separate the protocol from the hosts. A distributed run should
sample `height`, `round`, `pending_decisions`, `overdue_sites` and `busy_seconds_total` each second.

### Closed feeds when all gateways start at once

Replicas logged hundreds of full send queues within 30 ms, and recovered within seconds. The probable cause is the budget of
128 MiB for all gateways' queues, which holds snapshots of about 2,000,000 grants. Two gateways for each site of this fleet
already request as much. Once the budget is used, the router closes any connection that needs another frame, however small.
Not built: deferring snapshot requests until the budget has room, with a reserve for small frames.

## Figures that versions 0.1 and 0.2 published

Unless stated, replicas had four cores, two were Byzantine, robots had a pool of 200 peers, and there was no wide-area delay.

### Default settings and wide-area delay

Each column is one run on 30 hosts: 8 cores for a replica, and 2 for a fleet host with about 1,000 robots. Each robot had
two gateways. Round trips were 40 ms between replicas and 70 ms to the sites. No run had a violation. Misses are in bold.

| | Fleet | Fleet, smaller pool | Servers of `1m.toml` |
|---|--:|--:|--:|
| Commit | 46d67a3 | 833af1c | 833af1c |
| Enrolled robots | 22,180 | 22,180 | 1,000,000 |
| Running robots | 22,180 | 22,180 | 1,028 |
| Pool of peers | 1,000 | 200 | 1,000 |
| Separate revocations in the 5 s burst | 111 | 111 | 5,000 |
| p99, steady (ms; limit 300) | 143 | 160 | 180 |
| p99 in the 10 s with the burst | 154 | 170 | **Unbounded** |
| Degraded time before the stall (limit 0.01%) | 0.006% | 0.0002% | **0.30%** |
| Recovery, peers included (ms; limit 1,500) | **3,090** | 1,020 | 1,170 |
| Acknowledgement p99 in the burst (ms) | 1,119 | 1,147 | 5,800 |
| Load generator late, before the stall | 1.2% | 0.46% | 0.002% |

In the last run, the hosts of three correct replicas lost 12 to 36% of their CPU time to other tenants. Even without
gateways, about 1,200 separate decisions a second fill every block at these round trips. Revoke many robots with one command.

### 1,000,000 and 100,000 robots

| `scenarios/scale/` | `1m.toml` | `100k.toml` | `100k.toml` |
|---|--:|--:|--:|
| Commit | f5a562b | 1fb3445 | 1fb3445 |
| Seed | 33 | 11 | 12 |
| Sites | 300 | 30 | 30 |
| Gateways | 459 | 78 | 87 |
| Gateways per robot | 1 | 1 | 2 |
| Fleet hosts | 160 | 50 | 50 |
| Cores per fleet host | 8 | 3 or 4 | 3 or 4 |
| `attestation.interval_ms` | 75 | 25 | 25 |
| Renewals (millions) | 25.3 | 2.5 | 2.5 |
| Peer checks (millions) | 5,396 | 540 | 537 |
| Separate revocations in the 5 s burst | 5,000 | 500 | 500 |
| p99, steady (ms; limit 300) | 121 | 89 | 99 |
| p99 in the 10 s with the burst | 134 | 90 | 132 |
| p99, 3 to 9 s after the stall | 147 | 115 | 159 |
| Recovery (ms; limit 1,200) | 870 | 590 | 1,170 |
| Degraded time before the stall | 0.002% | 0.002% | 0.003% |
| Acknowledgement p99, steady (ms) | 872 | 778 | 786 |
| Acknowledgement p99 in the burst (ms) | 1,327 | 848 | 864 |
| Trust after acknowledgement (ms) | 1,864 | 1,782 | 1,458 |
| Trust after submission (ms) | 3,523 | 3,119 | 3,279 |
| Violations | 0 | 0 | 0 |
| Unacknowledged decisions | 0 | 0 | 0 |
| Clock error (ms) | 15 | 8 | 8 |
| Load generator late, before the stall | 0.008% | 0.005% | 0.06% |

This build has not run on more hosts. An earlier one [missed both limits on 508](scale.md).

Replica load follows sites, gateways and decisions. On the same hosts, with the gateways and decisions of the middle
column, a correct replica used 0.203 cores without robots and 0.223 with 100,000: 10% more.

### 4,000 robots across a wide-area network

`scenarios/scale/separate-hosts.toml`, one run with default settings and a pool of 1,000 peers, on 20 hosts of 2 to 4
cores. They were in seven locations with round trips of 20 to 70 ms, and the clock error was 15 ms. All 642 decisions
received their receipts. Trust ended at most 2,109 ms after an acknowledgement (10,846 ms after a submission), and
there was no violation.

Each fault came on top of the two Byzantine replicas, so robots slowed down until it ended.

| Period with only the two Byzantine replicas | p99 |
|---|--:|
| Before any fault | 101 ms |
| After a 10 s partition of one location | 89 ms |
| After a destroyed replica returned with an empty disk (active after 1.7 s) | 100 ms |
| After a power loss on all seven during a burst of 500 revocations | 88 ms |

[Replica performance](../docs/performance/replica.md) covers restart, catch-up and memory over 30 minutes.
