# Figures of earlier versions

The performance pages published the figures of versions 0.1 and 0.2 before the block log and the timed key proofs. They ran on a shared 32-core AMD EPYC
virtual machine, and the text is as published.

## Restart and catch-up of version 0.1 with 1,000,000 robots

Each cell lists three runs. Renewal p99 and degraded time are those of the phase's **worst second**.

**Six correct peers.** The measured replica uses the virtual disk with a warm page cache; the others use tmpfs.

| Phase | Duration (s) | Target (s) | Renewal p99 (ms) | Degraded (%) |
|---|---|--:|---|---|
| Before the restart | | | 131, 127, 128 | 0, 0, 0 |
| Restart | 2.8, 2.3, 2.3 | 5 | 133, 132, 128 | 0, 0, 0 |
| Before the disk loss | | | 130, 136, 129 | 0, 0, 0 |
| Empty disk | 14.2, 15.0, 15.5 | 60 | 147, 153, 157 | 0, 0, 0 |
| Audit log transfer, in service, first 55 s | | | 180, 242, 148 | 0.04, 4.8, 0 |

**Two peers with `false_history`,** which serve false blocks, manifests and chunks. All replicas use tmpfs.

| Phase | Duration (s) | Target (s) | Renewal p99 (ms) | Degraded (%) |
|---|---|--:|---|---|
| Before the restart | | | 127, 130, 130 | 0, 0, 0 |
| Restart | 2.3, 2.5, 2.9 | 5 | 130, 140, 130 | 0, 0, 0 |
| Before the disk loss | | | 132, 135, 131 | 0, 0, 0 |
| Empty disk | 25.1, 24.2, 30.5 | 60 | 165, 155, 164 | 0.01, 0, 0 |
| Audit log transfer, in service, first 39 to 46 s | | | 211, 155, **453** | 0.7, 0.01, 9.0 |

These six runs had no violation and no missing renewal, and each run's overall p99 was 131 to 193 ms. Three of
their 600 seconds exceeded 300 ms. The simulator ran late in those, and in each phase with more than 0.1% degraded
time. The whole audit log took 42 and 51 s in two other runs on tmpfs.

| Resource of one replica | Measured |
|---|---|
| Peak memory, including serving snapshots (one run with 20,000 past decisions and 600 new ones a second) | 537 MiB |
| The same at a restart; when loading a snapshot | 557 MiB; 708 MiB |
| State snapshot | About 280 MB, which takes 22 s at 100 Mbit/s |
| Audit log transfer | About 2.8 GB |
| Commit certificates | Those of the last 10,000 blocks: 121 MB at height 12,098, in a longer run with 10,000 robots |

## Version 0.1 over 30 minutes of faults

The reference workload ran once, on five cores and tmpfs, with 86 random faults. Replicas 1 and 4 signed stale state
and equivocated throughout. There was no violation in 3.5 million renewals, and all 1,500 decisions were acknowledged.

| Resident memory (MiB) | Start | 5 min | 10 min | 20 min | 30 min |
|---|--:|--:|--:|--:|--:|
| Larger of the two replicas that never restart | 23.5 | 26.4 | 26.5 | 26.7 | 27.0 |
| Gateway that never restarts, 1,400 robots | 14.8 | 16.2 | 17.3 | 18.4 | 18.4 |
| Gateway that never restarts, 500 robots | 13.7 | 14.3 | 14.7 | 15.4 | 16.2 |
| Simulator with all 4,000 robots | 214 | 638 | 774 | 998 | 997 |

The gateways of the four smaller sites were still growing at the end, by at most 0.8 MiB in 10 minutes. Robots start
with empty peer caches, and each meets up to 1,000 peers during the run.

| Figure | Measured |
|---|---|
| Worst site's renewal p99, median of the 41 periods (1,464 s) with only the two Byzantine replicas faulty | 96 ms |
| The same in the worst period | 224 ms |
| The same in the second-worst period | 114 ms |
| Worst recovery after replicas restart | 1,530 ms |
| Worst recovery after a pause | 1,130 ms |
| Trust after an acknowledgement | At most 2,012 ms |

A period starts 3 s after any further replica fault or the loss of both of a site's gateways. The worst recovery
followed the restart of four replicas, which must reconnect, catch up and compare clocks before they attest. All 4,000
robots then verify new signatures on the same five cores.

## Maintenance of version 0.1 under load

| Seed | Robots that slowed down | Renewal p99 | Slowest renewal | Acknowledgement p99 | Violations |
|--:|--:|--:|--:|--:|--:|
| 1 | 0 | 95 ms | 301 ms | 1,175 ms | 0 |
| 2 | 0 | 95 ms | 228 ms | 921 ms | 0 |
| 3 | 0 | 96 ms | 210 ms | 1,088 ms | 0 |

## Robot core of version 0.1 without sockets

The benchmark runs 1,000 cores on one thread in virtual time, without loss, with ten neighbours each, cached
pair keys and 12.5 decisions a minute. Over three runs, a robot used 104 µs/s of CPU (100 to 111), of which
54 µs/s handled gateway datagrams. Peer traffic was 1,591 B/s, counted twice.

```sh
benchmarks/run robot-core
```

## Console performance

Response times of version 0.1 with 100,000 robots imported into ten sites of a `qlease dev` cluster, from
`curl -w '%{time_total}'`, three requests each. The machine was a 32-core AMD EPYC virtual machine at a load
average of 88. Only 300 robots were running, so the background poll of their status reports was small.

| Request under `/api/v1` | Time |
|---|--:|
| `overview`, `history` | 1 to 2 ms |
| `robots`, first page | 3 to 16 ms |
| `robots?search=…` with one match | 32 to 43 ms |
| `robots/ID` | 17 to 18 ms |
| `sites/SITE/zones` of 10,000 robots | 55 to 69 ms |
| `operations`, preview of 10,000 revocations (one request) | 74 ms |
| `decisions`, a page that holds all 100,000 enrolments | 306 to 373 ms |

### Audit log filters

`benchmarks/run audit-search DIRECTORY` reads a page of 25 from a log of 300,000 decisions, three times for each filter.
Each command is a new process. This run used a development build of version 0.2, with the data in memory and all seven replicas
on four cores of the same machine, at a load average of about 50.

| Filter | Command line | Console API |
|---|--:|--:|
| Time, with recent matches | 79 to 101 ms | 26 to 28 ms |
| Robot | 79 to 93 ms | 36 to 39 ms |
| Reason, one match in 5,000 | 207 to 216 ms | 150 to 160 ms |
| Robot, operator, reason or time, without a match | 273 to 421 ms | 253 to 405 ms |

The time without a match grows in proportion to the log. Replicas took 15 s to index the log at their first start.
A download of all of it, 73 MB, took 17 s.

## Operator command performance

```sh
benchmarks/run operator-commands 100000
```

Seven replicas and the client ran on one 32-core AMD EPYC virtual machine with one disk, beside other work (load
average 45 to 130). Each range covers three runs.
These figures are from version 0.1. The fleets have 30 and 300 uneven sites. Times include the 700 ms receipt delay.

| Command | 100,000 robots | 1,000,000 robots |
|---|--:|--:|
| `robot import` | 3.2 to 3.7 s | 29 to 35 s |
| Slowest `robot revoke` of one robot during that import | 1.0 to 1.4 s | 1.8 to 2.1 s |
| `robot import` of the same file again | 0.9 to 1.3 s | 15 to 18 s |
| `robot list` of all robots | 0.6 to 0.7 s | 6.1 to 9.5 s |
| `robot revoke` of 1% by label | 0.8 to 0.9 s | 1.7 to 2.1 s |

### Backups

```sh
benchmarks/run backups 300000 DIRECTORY
```

The fleet has 4,000 robots, and each decision changes one. These are single runs of a development build (`opt-level = 1`) at a
load average of about 100, so a release build on an idle machine is faster.

| Time, peak memory and file size | 30,000 decisions | 300,000 decisions |
|---|--:|--:|
| `backup create` | 2.9 s, 38 MB, 2.2 MB | 25 s, 39 MB, 21 MB |
| `backup create --after`, with 100 more decisions | 0.15 s, 25 MB, 37 kB | 0.10 s, 26 MB, 37 kB |
| `backup verify` of both | 0.5 s, 23 MB | 5.6 s, 24 MB |
| `audit export` | 8.1 s, 40 MB, 74 MB | 74 s, 40 MB, 736 MB |
| A replica's data directory | 95 MB | 1,002 MB |

So a decision adds 69 bytes to a backup, or 1.8 GB a year at 50 a minute. The generated reasons differ only in a number;
varied text takes more.

## Version 0.4

These were measured before the sync exchange, with the suite `ml-dsa-44`.

### One faulty gateway

These are the conditions of the `faulty_gateway` tests, in virtual time on seeds 301 to 310. A third of the robots are revoked 8 s after the
fault begins. Cells have the mean and the worst degraded time in percent.

| The first gateway | 60 robots per access point, first 5 s | 250 robots, first 5 s | 250 robots, afterwards |
|---|--:|--:|--:|
| Dies | 0 | 0.002, 0.02 | 0.0004, 0.003 |
| Restarts | 0 | 1.0, 6.7 | 0.0002, 0.002 |
| Withholds key proofs | 0.0005, 0.004 | 1.6, 13 | 0.002, 0.005 |
| Delays by 500 ms | 0.007, 0.05 | 4.9, 15 | 0.04, **0.36** |
| Sends false notices | 1.3, 1.8 | 5.4, 8.4 | 0.001, 0.007 |

With 60 robots, none was degraded afterwards.

**A failover among 250 robots** overloads the channel for about 2 s if they are also downloading a certificate. The renewal p99 then reaches 900 ms.

### Misses of the field scenarios

| Case | Miss | Test in `field_misses::`, expected to fail |
|---|---|---|
| `overload` | The tests leave the fleet half of the capacity that it needs, which is less than [the scenario does](../docs/performance/radio.md). Then robots lack a lease for about half of the time, and 40% of the airtime is useful, against a target of 80%. | `overload_ends_no_lease`, `overload_keeps_most_airtime_useful` |

In virtual time on seeds 5001 to 5010, `withholding-gateway`, `early-contacts`, `lost-uplink`
and 1% wide-area loss did not run on those seeds. `crowded-zone` passes on nine, and the other cases on all ten.

### Rooflines of the reference workload

These are the best values that the design allows, by calculation.

| Resource | Limit |
|---|---|
| Renewal p99 on `lan` | 25 ms: one chain step |
| Renewal p99 on `warehouse` | About 65 ms without loss: one step, 35 ms from the farthest replica, one radio hop |
| Recovery on `warehouse` | 195 ms of airtime for 60 certificates, overlapping a poll interval of up to 300 ms |
| Radio | 3.4 kB/s: 2.5 for renewals, a third of which carry five signatures, and 0.9 for key proofs |
| Radio in an incident | 8.1 kB/s: every renewal carries five signatures |
| Robot CPU | 46 µs/s with warm caches, of which 33 verify signatures |

### Its misses

- **Bytes.** The radio needs more than the roofline above, although frames and airtime meet their targets. The opt-in
  [FN-DSA-512 suite](../docs/performance/gateway.md#signature-suites) has smaller certificates.
- **Robot CPU.** The roofline assumes warm caches, which 4,000 robots in one process do not have.
- **Acknowledgement and recovery on `lan`.** Recovery is about as fast as on `warehouse`, so the network is not its limit.
- **A 1.5 s stall** slowed one robot in one run.
- **Slow replicas and floods.** Three of nine runs exceed 1.25 times the p99 without a fault.
- **The load generator fell behind** in the third `approaching` run and the first boot without pair keys. They had 0.45% and 0.04% degraded time.

### Memory under faults

`qlease-chaos run scenarios/scale/soak.toml`, changed to one hour with 358 robots, had 173 faults, 2,778 decisions and no violation.
The table gives mean resident MiB of the largest process of each kind that never restarted. Its commit, `f9f82d7`, allocated each
[contact history](../docs/exposure.md) at once.

| Ten minutes up to minute | 10 | 20 | 30 | 40 | 50 | 60 |
|---|--:|--:|--:|--:|--:|--:|
| Replica | 28.6 | 33.6 | 33.7 | 34.8 | 35.5 | 35.3 |
| Gateway | 21.3 | 24.1 | 25.3 | 26.0 | 26.2 | 26.3 |
| Real agent, in a separate cluster with faults | 15.2 | 15.4 | 15.6 | 15.6 | 15.6 | 15.6 |

### An incident between continents

`scenarios/field/intercontinental-incident.toml` on 12 four-core hosts in four locations, with round trips to 225 ms between them. Replicas 0 and 4
were Byzantine, and 2,880 robots in 24 sites saw 1,200 revocations in 4 s. Each column is one run, and none had a violation.

| Loss between locations | 0.1% | 1% | 1% |
|---|--:|--:|--:|
| p99, steady (ms) | 182 | 188 | 189 |
| p99 in the 10 s with the burst | 188 | 188 | 196 |
| Degraded time in those 10 s | 0 | 0.009% | 0 |
| Acknowledgement p99 in the burst (ms) | 2,130 | 2,867 | 2,441 |

## Bursts of decisions on separate hosts, at `06a137ba`

Seven four-core hosts used disks, BBR and an MTU of 60,000.
One eight-core host sent each burst for 10 s. Runs are from three groups of hosts, without link-time optimization. No robot slowed down.

| Offered a second | 5,000 (`throughput`) | 10,000 | 14,000 (`overload`) |
|---|---|---|---|
| Committed a second during the burst | 4,910 to 4,919 | 9,020 | 8,123 to 9,472 |
| Acknowledgement p99, s (target 1.5 at 5,000) | 1.26, 1.29, 1.32, **1.58** | 1.95 | 5.8 to 7.9 |
| Second operator's slowest, s (target 2) | 1.08 to 1.47 | 1.59 | 1.51, 1.56, 1.60, 1.88 |
| Renewal p99, ms (target 300) | 49 to 70 | 76 | 80 to 104 |

In the run that missed, a Byzantine replica lagged, which delays receipts by up to 500 ms.

The slowest correct replica's ledger thread, at about 80 µs a decision, limits the rate. The block size caps it at 10,240 a second.
A client sends seven copies, so 5,000 a second need 760 Mbit/s.
