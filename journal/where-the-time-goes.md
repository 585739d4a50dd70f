# Where the time goes with 1,000,000 robots

`docs/performance/scale.md` has the method. `benchmarks/run scale-summary` prints these figures from a run's output.

## Commit 2f2f2b46

300 sites of 100 to 10,000 robots ran on 200 eight-core virtual machines, with their 643 gateways. Seven more ran the replicas, two of them Byzantine.
Round trips were 40 ms between replicas and 70 ms to the sites, with 0.2% loss each way and packets of 1,500 bytes. It is one run of 50 s, with 33.5 million
renewals, 4.9 billion peer checks and 15,417 decisions, and without a violation. Times are in ms.

| Phase | Limit | Typical | Slowest 1% | Half of the sites | 90% | Last | The 36 sites on undisturbed hosts: half, 90%, last | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|---|---|
| Boot to first lease | 130 | | 1,300 | | | | | Not broken down |
| Renewal, steady | 38; p99 53 | 77 | 465 | 131 | 387 | never | 111, 126, 130 | Slower hosts |
| Renewal, 5,000 revocations | the same | 79 | 455 | 147 | 270 | never | 126, 143, 155 | Slower hosts |
| Submission to distrust, steady | 148 | | 1,196 | 425 | 561 | 2,215 | | Waiting for a paced block; slower hosts |
| The same, 5,000 revocations | 148 | | 1,171 | 566 | 678 | 2,613 | | The same |
| Acknowledgement, steady | 830 | | 1,294 | 1,183 | 1,298 | 1,598 | | Waiting: 700 ms are the receipt delay of R2 |
| Recovery from a 3 s stall | 71 | | | 270 | 4,990 | never | 210, 290, 860 | Slower hosts; else more work, in sites that changed during the stall |

A site's figure is its p99, except for recovery. A host is undisturbed if other tenants took at most 5% of its CPU time.

The limits count only propagation. A signature needs 35 ms to a site, and a radio hop 3 ms, or 18 at p99. A renewal is a signature and one hop.
A decision needs 35 ms to the replicas and three messages of 20 ms among them. Distrust adds 35 and a hop at p99, and an acknowledgement
the receipt delay and 35. Recovery is a signature and two hops at p99. A boot needs a round trip to the replicas for the time, and ten typical hops.

| Share of the hosts' CPU time while steady, % | Computing | Kernel, mostly sending | Disk | Stolen | Idle |
|---|--:|--:|--:|--:|--:|
| Replica hosts: median | 7.9 | 12.7 | 0.3 | 7.9 | 71 |
| Fleet hosts: median | 26 | 18 | 0.01 | 17 | 36 |
| Fleet hosts: 90th percentile of each column | 32 | 22 | 0.03 | 44 | 55 |
| Fleet hosts: maximum of each column | 52 | 28 | 0.1 | 79 | 68 |

A correct replica used 0.7 cores and 810 MiB, and sent 27,000 packets a second. Its ledger thread was busy for 10% of the time, and its attester for 48%.
The robots took 450 cores, 281 of them in the product's code, and the gateways about 195.

- **The servers wait.** The median renewal is twice its limit, and the difference is timers: half an attestation interval, the slowest of five
  feeds, and the simulator's 4 ms iterations. Blocks ran at their pacing limit of four a second, which is most of the distrust time above its limit.
- **The tail is stolen time.** The 84 sites with a host that lost over 30% have a median p99 of 201 ms and a 90th percentile of 1,597. The gateways
  share those hosts, so a robot has no healthy one to turn to.
- **Recovery has two groups.** Of 83 sites with a punctual generator, 73 took 140 to 310 ms and ten took 530 to 860.
- **A stall multiplies the work.** Airtime rose from 1,500 to 3,800 us for each robot-second before the leases ended. On a host without reserve, that makes recovery take seconds.

## Rehearsals

Each had the final replicas, all gateways and decisions, and three or four fleet hosts.

| Robots on a host | Cores of the gateways | Result |
|--:|---|---|
| 12,500 | Shared with the robots | Hosts 94% busy, generator late for 83% of the time |
| 8,000 | Shared | One host was punctual. With nine gateways of eight threads each, another spent 2.5 cores on them, mostly for wake-ups, and was late for 70%. |
| 8,000 | 2 of 8 | Punctual. Those nine gateways filled their two cores, and one site's shed requests and was degraded for 44% of the time. |
| 8,000 | 3 of 8 | Steady p99 of 95 to 116 ms in all sites, but recovery took 0.2 to 3.9 s, with up to 90% of a host busy |

So the run had 5,000 robots on a host. The rehearsals' hosts lost at most 6% of their time, and gave no warning of what 200 hosts would lose.

## The question for a second run

Since the first, robots no longer poll in a stall, gateways serve their backlog by priority, and notices precede a revocation's block. One machine cannot show
whether that shortens the tail on hosts that lose CPU time, or what the announcements of 1,200 revocations a second cost with 643 gateways. The layout stays the same.

## Commit 257bec42

The same layout with another seed, 648 gateways, and other hosts. It is one run, with 32.7 million renewals and without a violation.
**The hosts lost less CPU time than before, so the tail's gain is not the product's alone.** The column of undisturbed hosts compares better.

| Phase | Limit | Typical | Slowest 1% | Half of the sites | 90% | Last | The 102 sites on undisturbed hosts: half, 90%, last | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|---|---|
| Boot to first lease | 130 | | 2,300 | | | | | Probably waiting, because gateways now pace starts |
| Renewal, steady | 38; p99 53 | 73 | 140 | 125 | 141 | 309 | 123, 128, 136 | Slower hosts |
| Renewal, 5,000 revocations | the same | 80 | 154 | 142 | 155 | 354 | 137, 148, 155 | Slower hosts |
| Submission to distrust, steady | 88 | | 181 | 110 | 160 | 255 | | Not broken down |
| The same, 5,000 revocations | 88 | | 246 | 188 | 253 | 694 | | Not broken down |
| Acknowledgement, steady | 830 | | 1,278 | 1,174 | 1,287 | 1,493 | | Waiting for the receipt delay and a paced block |
| Recovery from a 3 s stall | 71 | | | 290 | 660 | 4,150 | 260, 580, 880 | Slower hosts; else probably more work, in sites that changed |

Distrust no longer waits for agreement, so its limit lacks those 60 ms.

| Share of the hosts' CPU time while steady, % | Computing | Kernel, mostly sending | Disk | Stolen | Idle |
|---|--:|--:|--:|--:|--:|
| Replica hosts: median | 7.1 | 11.2 | 0.3 | 4.4 | 77 |
| Fleet hosts: median | 25 | 19 | 0.01 | 5.1 | 48 |
| Fleet hosts: 90th percentile of each column | 30 | 22 | 0.02 | 27 | 63 |
| Fleet hosts: maximum of each column | 39 | 25 | 0.04 | 60 | 70 |

The robots took 388 cores, 251 of them in the product's code, and the gateways 187.

| On comparable terms | First run | Second |
|---|--:|--:|
| Distrust p99 of the median site, steady and in the burst | 425, 566 | 110, 188 |
| Highest airtime during the stall, us for each robot-second | 3,800 | 1,590 |
| Renewal p99 of the median site on undisturbed hosts | 111 | **123** |
| Its recovery | 210 | **260** |
| Worst steady renewal p99, on hosts that lost 15 to 30% | 975 | 174 |
| Boot to first lease, p99 | 1,300 | **2,300** |

The undisturbed sites differ between the runs. A [later analysis](stall-downloads.md) has the causes of the worse renewal, recovery and boot.

## What stands in the way

- **Recovery:** 72 sites missed 500 ms, some on undisturbed hosts. In virtual time, 27 of 32 seeds of a site with 125 decisions a minute recover in 110 ms, and
  five in 430 to 520. The likely cause is a new version at the end of the stall, whose downloads robots spread over 300 ms. That spread suits 300 robots on an access point, and 60 need
  a fifth of it. The gateway knows each access point's robots, and could send the spread with its push. That was not tried.
- **Renewals:** the median is 1.9 times its limit, and the p99 2.3 times on undisturbed hosts. The hosts wait, mostly for the attestation interval of 25 ms and the slowest of five feeds.
- **The last sites** share a host with their only gateways, and that host lost up to 60% of its time.

## The reference workload on one machine

`warehouse+byzantine+incident` with seed 7401 ran in real time on 32 idle cores, alternately for the two commits. No run had a violation or degraded time.

| | 2f2f2b46 | 257bec42 |
|---|--:|--:|
| Worst site's renewal p99, ms | 114, 112, 115 | 115, 111, 111 |
| Submission to distrust, p99, ms | 387, 406, 401 | 184, 187, 198 |
| Airtime, us for each robot-second | 1,115, 1,114, 1,118 | 1,094, 1,090, 1,089 |
| Robot CPU, us a second | 231, 238, 225 | 224, 226, 241 |
| Server CPU, us for each renewal | 1,202, 1,292, 1,200 | 1,235, 1,247, 1,298 |

## The question for a third run

Gateways now push a stall's end with the spread of its downloads, and pace starts by access point. A [rehearsal](stall-downloads.md) on one machine predicts that 15 to 35 of the
300 sites still miss 500 ms, and a boot of 500 ms. It cannot show what 650 gateways do behind the same replicas, on hosts of unequal speed. The layout stays the same.

That run was far worse at every site. So a further question is whether the replicas' hosts or the new code caused it. The smallest answer is a rehearsal with the
same programs, scenario and links: fresh replica hosts, all gateways and decisions, and four fleet hosts at their final load.

## Commit 726ee916

The same layout with seed 303, 633 gateways and other hosts: one run, with 36.3 million renewals and without a violation.

| Phase | Limit | Typical | Slowest 1% | Half of the sites | 90% | Last | The 124 sites on undisturbed hosts: half, 90%, last |
|---|--:|--:|--:|--:|--:|--:|---|
| Boot to first lease | 130 | | 1,400 | | | | |
| Renewal, steady | 38; p99 53 | 101 | 934 | 918 | 967 | never | 643, 946, 1,286 |
| Renewal, 5,000 revocations | the same | 129 | 1,704 | 1,311 | 1,769 | never | 1,237, 1,745, 2,040 |
| Renewal after the stall | the same | 91 | 190 | 173 | 193 | 852 | 170, 179, 217 |
| Submission to distrust, steady | 88 | | 315 | 142 | 241 | 937 | |
| The same, 5,000 revocations | 88 | | 3,883 | 3,435 | 3,905 | 4,109 | |
| Acknowledgement, steady | 830 | | 3,457 | 2,845 | 3,514 | 3,719 | |
| Recovery from a 3 s stall | 71 | | | 1,980 | 2,590 | never | 1,770, 2,480, 3,990 |

Sites on undisturbed hosts missed too, so the cause is at the replicas.

| | 257bec42 | 726ee916 | The rehearsal of 726ee916 |
|---|--:|--:|--:|
| Correct replicas that lost about a third or more of their CPU time | 0 | 2 | 1 |
| Datagrams that a replica sends a second | 27,000 | 26,000 | |
| Blocks a second: steady, burst | 4.0 | 2.5, 1.5 | 4.0, 3.2 |
| Median site's renewal p99: steady, burst | 125, 142 | 918, 1,311 | 163, 191 |
| Acknowledgement p99: steady, burst | 1,278, 1,425 | 3,457, 5,636 | 1,278, 3,162 |
| Blocks in the first second after the stall | 4 | 1 | 1 |
| Robots without a lease, 0.4 to 0.7 s after the stall, % | 14 | 23 | 1 |
| Recovery of whole sites, peers included | median 290 | median 1,980 | 670 to 2,330 in eight sites |

- **The hosts are the likely cause, but this is not proved.** The rehearsal also drew a disturbed replica host, so neither run is a clean control. The consensus crate did not
  change between the commits, and the replica's attester and the gateway's subscriber changed only in their names and backoff type.
- **Recovery also has a [regression](bugs/small-site-recovers-late.md) of its own,** which one machine reproduces.
- **A slow correct replica is a third fault.** Every block and lease needs it. When blocks are late, R8 stops the attestation of sites with a waiting revocation: 13 to 16 of them after the stall.
- **The attester has no reserve while a million robots boot.** Time signatures kept it 80 to 100% busy for about 10 s even at 257bec42. On the disturbed hosts that lasted into the first 6 s of the
  measurement, which has its highest steady latency. Signing the time on another thread was not tried.
- The rehearsal ran only four hosts' robots, so its eight partial sites lacked their neighbours and count only for renewals.
