# Figures of versions 0.1 and 0.2

The performance pages published these figures before the block log and the timed key proofs. They ran on a shared 32-core AMD EPYC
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
