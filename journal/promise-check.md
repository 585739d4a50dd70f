# The black-box check of the promises

## Problem

The product's tests and its checker have the same authors as the product. A misreading that they share, or
a document that promises more than the code does, would pass them all. So a model that neither wrote nor
read the Rust source listed the promises in the documents and wrote `audit/`. It saw only test names, for
the table in [docs/promises.md](../docs/promises.md). This is not an outside audit.

## Design

| Question | Choice | Alternative, not built |
|---|---|---|
| How to order decisions | Take the order from the final audit log, check it against real time, and replay what clients sent in a separate model | A search for a linearization, which the log makes unnecessary |
| What counts as trust | Each verdict's `valid_until` | The time of the last trusting poll, which misses what a client of a frozen agent would use |
| Partitions | A TCP proxy for each link | Network namespaces, which CI may not permit |
| Empty passes | A minimum count for each kind of observation, fixed before the first history was checked | |

## Every run

All ran on one shared 32-core machine at load averages of about 60 to 220. "Late" is the simulator's
`generator_late_percent`. The two p99 values are for two liars and for two paused replicas.

| # | Seed | Size | Product | Longest trust after ack | Renewal p99 | Late | Result |
|--:|--:|---|---|--:|---|---|---|
| 1 | 9001 | Small | Before 6eafcf7 | 1,972 ms | | | Passed |
| 2 | 9002 | Full | 6eafcf7 | 1,952 ms | Infinite, 1,016 ms | 43%, 27% | **Failed** `renewal_latency`, `no_forged_decision` |
| 3 | 9003 | Small, five liars | 6eafcf7 | 2,853 ms | | | Failed eight checks, as intended |
| 4 | 9004 | Small, separate-host mode | 6eafcf7 | 2,039 ms | | | Passed |
| 5 | 1 | Small (the CI step, 84 s) | 74b934b | 2,014 ms | | | Passed |
| 6 | 9002 | Full | 74b934b | 2,001 ms | 93, 92 ms | 0%, 0% | **Failed** `no_process_exits` |
| 7 | 9005 | Full | 74b934b | 1,993 ms | 85, 91 ms | 0%, 0% | Passed |
| 8 | 9002 | Full | 74b934b | 1,923 ms | Infinite, infinite | 81%, 63% | **Failed** `renewal_latency`, `no_process_exits` |
| 9 | 9006 | Full | 74b934b | 2,006 ms | 1,303, 1,221 ms | 49%, 26% | **Failed** `renewal_latency` |

Each full run took 180 to 195 s. It had 48 to 50 faults, 349 to 391 acknowledged decisions, 69,000 to
87,000 trusting verdicts, about 1,000 verified leases and over 219,000 background renewals. The slowest
recovery took 5.5 s. No run within the fault assumption showed a product violation of P1 to P4.

## The failures

- **Latency (runs 2, 8, 9).** P5 failed in exactly the runs in which the load generator lacked CPU, and its
  lag is part of every latency. Runs 8 and 9 also overlapped each other. Seed 9002 gave 93 ms when the
  generator kept up. The limit is unchanged, and a late generator still fails the run.
- **Forged decision (run 2).** The recorder was wrong: it expected the log target `cluster` for a replica
  replacement, and the log says `replica 6`. Commit 74b934b expects the exact target. Another model
  checked that the change is as strict.
- **Process exit (runs 6, 8).** An agent died of SIGHUP while the recorder had it frozen. Run 8 repeated
  the seed to find the cause, and another agent died. Both runs were in the background, and each death
  fell in the freeze during which the launching shell ended. A stopped `sleep` died in the same way, and
  survived in the foreground. So the cause is outside the product: run the check in the foreground.
- **Five liars (run 3).** `outcome_durable`, `role_enforced`, `real_time_order`, `read_is_fresh`,
  `revocation_bound`, `effective_at_holds`, `no_stale_lease` and `recovers_unaided` failed, which shows that
  the recorder sees real violations. The checker first crashed on a forged receipt without entries; it now
  reports that as a violation. The simulator's own report of this run had no violation.

Run 1 began only four requests during quorum loss, because most clients were already blocked. Each fault
now starts a read and a revocation of its own.

## After the last fix

Seed 9007 ran once on commit `c8f20c5`, pinned to eleven cores, and passed all 38 checks. It had 47 faults, 400
acknowledged decisions, 1,074 verified leases and 234,959 background renewals. The worst site's renewal p99 was 88 ms
with two liars and 92 ms with two replicas paused. Trust ended at most 2,019 ms after an acknowledgement.

## On separate machines

Faults injected from outside were not in the history. So the two `without_quorum` checks and recovery after each fault
did not run, and a run without any server fault passed.

| Question | Choice | Alternative, not built |
|---|---|---|
| How the checker learns of faults | A file of intervals, each shortened by the clock error | A recorder that controls the hosts, which would depend on one way to reach them |
| How requests fall inside unknown faults | An open loop of two revocations, one read and one `status` a second | Only the existing clients, which are already blocked when a fault begins |
| Recovery | The local run's three conditions, found in the history afterwards. They must hold before the next fault. | A timeout alone, with which the next restart could repair a stuck replica |

| # | Seed | Set-up | Product | Longest trust after ack | Renewal p99 | Result |
|--:|--:|---|---|--:|---|---|
| 11 | 9101 | Small rehearsal on loopback, 75 s | e617ae3 | 1,912 ms | | **Failed** `every_fault_injected` and `enough_work`, as expected without partitions or power loss |
| 12 | 9102 | Full, ten hosts, 330 s | e617ae3 | 2,008 ms | 99, 96 ms | Passed all 39 checks of 3caf480. **Fails** the stricter `effective_at_holds` below. |
| 13 | 9103 | Small, local, on three busy cores | fde7195 | 1,846 ms | | Passed, with the stricter check |
| 14 | 9104 | Full, ten hosts, 330 s | f5a562b | 2,012 ms | 101, 101 ms | **Failed** `precondition_respected` ([cause](#run-14)); passed the other 37 |
| 15 | 9105 | Small, local, on three cores | 1e5ff91 | 1,959 ms | | Passed all 37 checks |
| 16 | 9105 | Full, ten hosts, 330 s | 1e5ff91 | 2,016 ms | 110, 106 ms | [Passed](#run-16) all 38 checks that had observations |
| 17 | 9201 | Full, local, with an old disk and a replacement | f39a156 | 2,008 ms | 91, 88 ms | Passed all 38 checks that had observations |

The p99 values are the fleet's. The worst site had 104 and 99 ms in run 12, 105 and 106 ms in run 14, and 118 and 111 ms
in run 16.

Run 12 used AMD EPYC virtual machines with a 1,500 B MTU: 2 cores for a replica, 3 for six gateways, and 8 for the
4,000 robots and the recorder. Traffic crossed a software tunnel. Round trips among four locations were 10 to 70 ms, and
replica disks were capped at 1,000 operations a second to lengthen each sync. Clocks were stepped first, and measured
within 10 ms of the client's at the end. The liars, replicas 1 and 4, were nearest to the gateways. Their logs count
actions for each of ten behaviours. They were correct from 171 to 194 s, and for up to 2 s after each start.

| At (s) | Fault | Length (s) | Recovery (ms) |
|--:|---|--:|--:|
| 10 | Pause of both liars | 8 | 1,339 |
| 38 | Power loss on all replicas, in the burst of 500 revocations | 6 | 1,840 |
| 66 | Partition in which the liars reach both sides | 7 | 1,800 |
| 91 | Pause of three correct replicas | 5 | 1,210 |
| 109 | Three correct replicas cut off from all other hosts | 12 | 1,779 |
| 144 | Power loss on all replicas | 4 | 1,773 |
| 164 | A replica is down for 3 s and returns empty | 7 | 1,788 |
| 195 | Power loss on all replicas | 4 | 1,708 |
| 215 | Power loss on one gateway of each site | 7 | 970 |
| 233 | Partition of three replicas from four | 6 | 2,185 |
| 257 | Two correct replicas receive nothing | 5 | 2,641 |
| 280 | Pause of the other gateway of each site | 5 | 1,795 |
| 301 | Power loss on all replicas, after five key rotations | 13 | 1,763 |

Recovery includes a new decision with its 700 ms receipt delay, and the 100 ms of clock error. The empty replica was
active 1.2 s after its start, while the liars still lied.

The history has 78 agent faults, 1,651 acknowledged decisions, 2,947 verified leases, 200,504 trusting verdicts and
544,426 background renewals. 158 requests began without a quorum, and none succeeded before it returned. Sixteen audited
revocations were unanswered at a power loss. Of 28 unknown outcomes, 17 are in the final log. The simulator reported 581
acknowledged revocations, trust for at most 2,066 ms after one, and a generator that was late for 0.24% of the time.

As a control, the same history was checked with every fault starting 2 s earlier. `no_lease_without_quorum` then had
1,422 violations and `no_answer_without_quorum` 90.

### Findings

- **The checker missed a wrong result.** A move or a key rotation had no `effective_at`, and so was shown as effective
  at its acknowledgement. The checker skipped such changes; a model that read the source found the fault. The checker now
  takes the acknowledgement as their effective time, and finds 3,094 violating verdicts in run 11 and 10,421 in run 12.
  Commit 68dc22a fixes the product.
- **Gateways blamed correct replicas.** After two of the six key rotations, gateways logged "chain extension follows no
  valid attestation" for correct replicas, 26 times in all. Twenty followed a gateway pause that spanned the rotation. Fewer
  than 0.1% of robots were slow then, and no check covers it. Replicas accused only the two liars.
- **Local runs test liars less than it seemed.** Their forgeries are valid only in the first epoch, which a local run
  leaves within about 35 s. Run 12 stayed in it for 202 s.

### Run 14

The hosts' sizes, round trips and disk caps were those of run 12, with new locations and a new schedule. The liars were
replicas 0 and 5, which were correct from 146 to 166 s. Clocks measured within 13 ms of the client's at the end.

| At (s) | Fault | Length (s) | Recovery (ms) |
|--:|---|--:|--:|
| 10 | Pause of both liars | 8 | 1,662 |
| 39, 113, 166, 234 | Power loss on all replicas, the first in the burst | 4, 9, 5, 11 | At most 2,274 |
| 62 | Three correct replicas cut off from all other hosts | 9 | 1,647 |
| 87 | Partition in which the liars reach both sides | 10 | 1,268 |
| 138 | A replica is down for 4 s and returns empty | 8 | 1,666 |
| 187 | Partition of three replicas from four | 8 | 2,578 |
| 212 | Pause of one gateway of each site | 7 | 1,584 |
| 262 | Pause of three correct replicas | 6 | 1,444 |
| 284 | Two correct replicas receive nothing | 7 | 1,840 |
| 307 | Power loss on the other gateway of each site | 6 | 1,081 |

The history has 79 agent faults, 1,635 acknowledged decisions, 2,822 verified leases and 544,752 background renewals.
145 requests began without a quorum, and none succeeded before it returned. `effective_at_holds` had no violation in
189,991 verdicts. The simulator reported trust for at most 2,103 ms after one of its 581 revocations, and a generator that
was late for 0.5% of the time. After seven key rotations, gateways blamed no correct replica.

**The one violation is an error in the checker.** A robot's key rotation timed out in the partition of three from four,
and was applied as decision 1900. The recorder then signed a new decision with the same key and the current version.
The cluster rejected it as decision 1921, because a rotation [needs an unused key](../docs/protocol/decisions.md#robot-entries-r5).
The checker modelled only status and version, so it expected that entry to apply. It would also have accepted a reused key.

Commit 7fdaeec requires the rejection of a used key and the application of an unused one. With it, the same history passes
all 38 checks that had observations, and no other line of the report changes. The run was not repeated. A second model,
which did not write the correction, read it and found it at least as strict.

### Run 16

This run includes commit 698b60e, which bounds the attester's event queue and came after run 14. It ran once, with the
checker of 7fdaeec, and shares its seed with the small run 15. The hosts' sizes, round trips and disk caps were those of
run 12, with new locations and a new schedule. The liars were replicas 2 and 6, which were correct from 161 to 183 s. Their
logs count actions for each of eleven behaviours. Clocks measured within 13 ms of the client's at the end.

| At (s) | Fault | Length (s) | Recovery (ms) |
|--:|---|--:|--:|
| 9 | Pause of both liars | 8 | 869 |
| 37, 133, 183, 281 | Power loss on all replicas, the first in the burst | 8, 5, 3, 9 | At most 2,213 |
| 64 | Pause of three correct replicas | 9 | 1,633 |
| 88 | Partition in which the liars reach both sides | 9 | 1,434 |
| 114 | Power loss on one gateway of each site | 5 | 1,063 |
| 153 | A replica is down for 4 s and returns empty | 8 | 969 |
| 203 | Two correct replicas receive nothing | 6 | 1,637 |
| 226 | Pause of the other gateway of each site | 8 | 1,267 |
| 248 | Three correct replicas cut off from all other hosts | 10 | 1,783 |
| 306 | Partition of three replicas from four | 7 | 1,800 |

The history has 1,641 acknowledged decisions, 2,889 verified leases and 542,251 background renewals. 146 requests began
without a quorum, and none succeeded before it returned. `revocation_bound` and `effective_at_holds` had no violation in
189,767 verdicts. The simulator reported trust for at most 2,067 ms after one of its 571 revocations, and a generator that
was late for 0.08% of the time. The empty replica was active 1.0 s after its start, while the liars still lied.

Replicas accused only the two liars. Gateways rejected 22 feed messages of correct replicas ("replica does not know the
site"), all in the first second after the initial start, and none after the six key rotations.

Two cases did not occur. No decision failed before submission, so the 39th check, `error_has_no_effect`, had no
observations, as in run 14. None of the 47 audited enrolments and key rotations in the log reused a key, so this run
does not test that rejection.

## The promises of the second release

A model that wrote none of this release's code added nine checks, from the documents and the output of the commands.
It read the client's source only after a check had failed, and then wrote the one fix below.

| Question | Choice | Alternative, not built |
|---|---|---|
| How to model a change of several robots | Separate robots, and a model of the revocations that cover each | Generalizing the model of single changes, which every older check uses |
| How to get "not sent" | Timeouts of 1 s and 3 s, so that short outages suffice | Outages longer than the default timeouts, which would lengthen CI |
| Who resends a kept revocation | The console has a copy of the key, and shares it only with the overlapping revocations | Exempting every kept revocation, which leaves few signed decisions to check |

The local runs had four cores of a machine with a load average of 40 to 120. The minimum counts were set before run 18.

| # | Seed | Set-up | Product | Longest trust after ack | Result |
|--:|--:|---|---|--:|---|
| 18 | 9301 | Small | 46d67a3 | 2,009 ms | **Failed** `id_applied_or_named`, `no_forged_decision` |
| 19 | 9302 | Full, local | 46d67a3 | 1,855 ms | **Failed** `applied_at_most_once`, `outcome_durable`, `id_applied_or_named`, `renewal_latency`, `enough_work` |
| 20 | 1 | Small | 46d67a3 | 1,928 ms | Passed |
| 21 | 9304 | Small, five Byzantine replicas | 46d67a3 | 2,560 ms | Failed 14 checks, as intended. Three are new: `full_speed_needs_trust`, `untrusted_list_is_complete`, `id_applied_or_named`. |
| 22 | 9303 | Full, ten hosts, 270 s | 833af1c | 2,031 ms | **Failed** `renewal_latency`; passed the other 48 |
| 23 | 1 | Small, with the final recorder | 833af1c | 2,001 ms | Passed |

- **A product fault (run 19).** Three commands revoked a robot twice. Each had no quorum for its read, and an ID in the
  wrong letter case, which the client corrects in a second decision. The running console found the first decision on disk
  and signed a correction of its own. Lifting the printed digests then left the robot revoked. Commit 0d3c73a derives
  the correction from the first decision, so both processes send the same one. A unit test covers it.
- **Two errors in the manual (run 18, and reading).** It said that `not_applied` has every ID that a change misses. An
  entry that the cluster rejects is named after `rejected:` and in `entries` instead; the check now accepts either pair.
  A second model read that change and found it as strict as the promise.
  It also said that a console sends kept revocations when it starts, but a running one does so every 2 s.
- **Two errors in the new checks.** They took a token's site for an audited robot (run 18), and assumed one decision for
  each command (run 19). Corrected, they find no violation in the decisions of run 18, and only the product fault in run 19.
  A second model read these corrections and the exemption of results that the console resends. All three were needed, but too
  wide. Now only a revocation may have several decisions, the simulated operator may log no token, and only a removal may be resent.
  Not repeating an unsent preview is right, because the promise lets a repetition commit.
- **A lost workload.** The console's separate directory had removed the race of run 19. The overlapping revocations share it again.
  Other commands do not: the manual lets a console send their saved removals, so `not_sent_never_commits` could not check those.
  A small run with seed 1 passed with these changes. It had no signed decision that was checked as unsent; only a run on separate hosts requires one.
- **Load (run 19).** The generator was late for 95% of the time, so it failed `renewal_latency` and made too few peer checks.

The same model read every test that docs/promises.md names. One name did not exist. About a dozen rows claimed more than their
tests assert, and were narrowed or given another test.

### Run 22

The hosts were AMD EPYC virtual machines with a 1,500 B MTU: 3 cores for a replica, 6 for six gateways, and 8 for the client.
Replicas were at three locations, with round trips of 10 to 70 ms and 0.5% loss in each direction on every wide-area link.
The twelve gateways shared 10 Mbit/s, split as 4, 3 and 3 among those locations. The two Byzantine replicas had the nearest
location and its 3 Mbit/s to themselves, and were correct from 174 to 192 s. Disks were capped at 1,000 operations a second.
Clocks measured within 14 ms of the client's at the end.

| At (s) | Fault | Length (s) | Recovery (ms) |
|--:|---|--:|--:|
| 10 | Pause of both Byzantine replicas | 8 | 1,154 |
| 38, 110, 192 | Power loss on all replicas, the first in the burst | 6, 14, 5 | At most 6,230 |
| 65 | Partition in which the Byzantine replicas reach both sides | 8 | 1,443 |
| 88 | Pause of three correct replicas | 7 | 1,177 |
| 140 | Three correct replicas cut off from all other hosts | 10 | 2,458 |
| 168 | A replica is down for 3 s and returns empty | 6 | 5,784 |
| 214 | Power loss on one gateway of each site | 6 | 951 |
| 236 | Partition of three replicas from four | 7 | 2,093 |

The history has 53,863 results of `check_surroundings`, of which 10,590 gave full speed and 11,755 listed a removed grant.
It has 347 IDs that were named instead of applied, 119 selective lifts, 128 joining robots with 45 enrolments, and 38 changes
that were not sent, 16 of them signed.

**P5 failed.** The renewal p99 was 1,540 ms with two Byzantine replicas, and 180 ms with both paused. The generator was late
for 0.4% of that window. The slow renewals fall between 1.4 and 7 s, and slowed up to 1.5% of the robots. Our first guess, a
saturated link, was wrong. [Feed repair](feed-repair.md) has the evidence, a reproduction and the fix. The run was not repeated.

**Key rotations slowed the fleet, and no check covers that.** Both recoveries over 2.5 s included a change of epoch. After the
other two power losses, all robots were at full speed within 3 s. The four later rotations each slowed 72 to 100% of the robots
for about 3 s. Every replica sends the 31 kB change to every gateway: for twelve, that takes 2.2 s of a replica's 1.33 Mbit/s.
One site's uplink has the same fault. With 60 robots and seven correct replicas, one run each in real time:

| Uplink, Mbit/s | 2 | 3 | 5 | 10 |
|---|--:|--:|--:|--:|
| Slowdowns after one rotation | 34 | 19 | 3 | 0 |
| Slowest renewal, ms | Missing | 1,854 | 1,162 | 442 |

This is not fixed. A gateway needs only one copy, but requesting it from one replica changes the feed protocol. The return of
six gateways also slowed 72% of the robots, perhaps through their snapshots; that was not examined.

## After the last fix

Seed 9401 on one machine, with 4,000 robots at commit 4dcd785, passed all 49 checks. It had 48 faults and 310,095 renewals,
and the slowest recovery took 2,704 ms. The run on separate machines was not repeated.

## The third release on separate machines

Seed 9501 ran once on commit 1ebe1ab for 290 s, with the hosts, links and disk caps of run 22. The model that ran it wrote this release's
console and backups, and the log hash in the parent digest, but no other protocol code. The Byzantine replicas, 0 and 1, were nearest, and
correct from 227 to 242 s. The correct replicas' clocks measured within 26 ms of the client's at the end.

| At (s) | Fault | Length (s) | Recovery (ms) |
|--:|---|--:|--:|
| 10 | Pause of both Byzantine replicas | 8 | 1,409 |
| 38, 111, 180 | Power loss on all replicas: the first in the burst, the last 0.2 to 0.7 s after a key rotation began | 6, 14, 5 | At most 2,257 |
| 66 | Partition in which the Byzantine replicas reach both sides | 7 | 4,145 |
| 89 | Pause of three correct replicas | 7 | 1,410 |
| 147 | Three correct replicas cut off from all other hosts | 10 | 2,660 |
| 221 | A replica is down for 3 s and returns empty | 6 | 2,056 |
| 256 | Power loss on one gateway of each site | 6 | 1,827 |
| 277 | Partition of three replicas from four | 7 | 4,212 |

It passed 50 of 51 checks, with 1,374 acknowledged decisions, 2,358 verified leases, 165,065 trusting verdicts and 812,842 background
renewals. Trust ended at most 1,980 ms after an acknowledgement. The interrupted rotation was acknowledged after the restart.

**P5 failed again.** The renewal p99 was 362 ms with two Byzantine replicas (475 ms at the worst site, and at most 593 ms), and 157 ms with both paused.
The generator was late for 1.8% of that window, against 0.3% of the second. The slow renewals fall between 1.5 and 6 s, when radio traffic was also highest, and
slowed no robot. A possible cause is a lost packet in a site change, when all five correct feeds are needed; that was not established. The run was not repeated.

**Key rotations still slowed robots,** which no check covers: 5% of them after the rotation at 203 s, and 44% after the one at 245 s, 2 s after two replicas had restarted.
From 264 to 273 s, after six gateways had returned, up to 53% were slow.

### Causes

**The slowdown after the gateways' return was also a rotation.** Their outage slowed almost no robot. They started at 261.7 s, and epoch 5 began at 262.9 s.
Three of the six then lost a connection to a correct replica, when every lease needed all five. No more than two replicas were faulty in any of these rotations.

The local runs below had one site of 200 robots and 0.5% wide-area loss, for 24 s in real time. Each ran once, on a loaded machine, with the generator late
for under 0.1%. Each cell has the number of slowdowns, and the slowest renewal in ms.

| Uplink, Mbit/s | Byzantine replicas | No rotation | Three rotations | A gateway restarts | The same, and a rotation 0.8 s later |
|--:|--:|---|---|---|---|
| 1,000 | 0 | 0; 181 | 0; 348 | | |
| 1.67 | 0 | | 1; 777 | | |
| 10 | 2 | | 0; 272 | | |
| 2 | 2 | | 5; 1,214 | | |
| 1.67 | 2 | 0; 333 | 8; 1,455 | 0; 415 | 0; 740 |
| 1.17 | 2 | 0; 1,169 | 26; 1,786 | 0; 1,673 | 7; 1,664 |

**A rotation lets leases expire on a thin uplink.** The run had 1.67 Mbit/s for each site, 1.17 of it from correct replicas. Twelve copies of the change
take 0.7 to 1 s on one location's link, and a lease outlasts its renewal by 750 ms. Locally at most 4.8% of the robots were slow, so 44 and 53% were not reproduced.
Two effects may add to it, and neither was measured:

- A gateway asks two more sources after 300 ms, which can triple the traffic on a full link.
- Gateways rejected 63 signatures of correct replicas around the changes of epoch. Probably an attestation's datagrams overtake the announcement on TCP.

**A rotation near a site change delays trust in neighbours, on any uplink.** With no fault and 1,000 Mbit/s, at 240 decisions a minute, each of three rotations
degraded 20 to 29% of the robots at the peak, for about 1.2 s. Rotations alone and decisions alone degraded none. On separate machines, 23% were degraded when 5% lacked a lease.
The gateway discards its offers at a change of epoch, so it cannot prove a neighbour's grant under the older version that a robot still holds.

**The miss of P5 was not reproduced.** Only the largest site exceeded the limit; the four smallest had a p99 of 135 to 182 ms. The audit's clients
change that site, and the cluster committed about five blocks a second. The generator does not explain the miss alone: it was late for 2.1% there, and for 3.7% at the
second site, whose p99 was 281 ms. In virtual time, with 400 robots, 300 decisions a minute, two Byzantine replicas and ten seeds:

| Uplink, Mbit/s | 1,000 | 1,000 | 5 | 3 | 2 |
|---|--:|--:|--:|--:|--:|
| Wide-area loss | 0 | 0.5% | 0.5% | 0.5% | 0.5% |
| Worst p99, ms | 124 | 130 | 145 | 175 | 260 |

So loss alone, our first guess, is not enough in the model. A queue on the shared links, with the generator's lag added, is the better guess. The run recorded no link counters.

The gateway now keeps the closed epoch's offers for one lease duration, only to prove grants. With three rotations beside 240 decisions a
minute, degraded time fell from 2.4% to 0, in one run each. That confirms the cause of the distrust. The slowdowns on thin uplinks remain.

## Why P5 failed

Three runs of the first 16 s of that load on ten hosts reproduced the miss at be7880b. The links were the same, replicas had two cores
and uncapped disks, and two of them were Byzantine throughout. Gateways logged every feed message with the age of their newest lease.

| Run | p99 from 0 to 10 s, ms | From 10 to 16 s | Generator late, % |
|--:|--:|--:|--:|
| 1 | **438** | 169 | 1.0, 0.4 |
| 2 | 229 | **408** | 2.9, 1.5 |
| 3 | 266 | 172 | 0.6, 0.3 |

**The capped links drop packets behind a queue of about 50 ms,** which is 8 kB of a replica's 1.33 Mbit/s. An idle site's chain values
were hardly ever more than 50 ms late, but 8 to 21% of them were lost in the worst half seconds. Every lease needed all five correct feeds,
and so waited for the slowest recovery. Our earlier models had long queues, which is why they showed nothing.

| Source of bursts | Evidence |
|---|---|
| Gateways fetch the operators' keys over new TLS connections when a 30 s cache has expired. One poll by the console makes all twelve do that at once. | Each run lost packets 30 s after its first fetch. A local packet log shows twelve new connections to one replica in 100 ms, with up to 6 kB each. |
| Robots ask for signed time when they boot, and again 4 to 8 s later if that was slow. | All traced gateways fetched it between 1 and 6 s, the period of the earlier miss. Each answer has 2.5 kB. |
| Two sites change at about the same time. | Four attestations with parity have 13 kB. |

Two mechanisms prolonged each loss. After three failed repairs, which the enrolment's snapshots caused, attestations stayed on TCP for a
minute, where they waited behind retransmissions. A repair then requested a second copy of what TCP was already retransmitting.

Network namespaces with kernel TCP and such links gave the largest site a p99 of 295 ms with a queue of 50 ms, and 181 and 190 ms with
one of 1 s. Those runs had no neighbours. Four runs on busy cores measured only the generator's lag.

### After the fixes

Gateways now ask for the keys over a lasting connection, and leave UDP only if no fragment arrives. Nothing spaces the answers with signed time
or the attestations of several sites. The same short runs gave these p99, in ms:

| Product | From 0 to 10 s | Worst site | From 10 to 16 s | Correct feeds suspended |
|---|---|---|---|--:|
| be7880b | 438, 229, 266 | 758, 291, 360 | 169, 408, 172 | Not counted |
| ddabfdf | 412, 393, 373 | 856, 803, 754 | 232, 156, 136 | 50 |
| ddabfdf, twice the link rates | 410 | 553 | 132 | 6 |
| 21602e8 | 240, 193, 188 | 424, 212, 222 | 160, 141, 155 | 0 |

The second row had [another cause](second-reading-last-changes.md): new feed budgets suspended correct replicas. **I took the last row for
a fix, and the next full run missed again.**

## The last runs on separate machines

Each ran once, with seed 9501 and the hosts, links and faults of [the earlier run](#the-third-release-on-separate-machines). The model that ran them wrote no product code.
In each, the power losses interrupted 13 to 15 audited revocations and a key rotation.

| | 21602e8 | 1aba166 | 566c93d |
|---|--:|--:|--:|
| Checks passed | 51 of 52 | 51 of 52 | 52 of 52 |
| Renewal p99 with two Byzantine replicas, ms; at the worst site | **426**; 532 | **399**; 549 | 157; 197 |
| With both paused | 270; 461 | 223; 401 | 136; 171 |
| Largest clock offset of a correct replica from the client, ms | 83 | 11 | 10 (one reading was unusable) |
| Acknowledged decisions | 1,466 | 1,430 | 1,440 |
| Longest trust after an acknowledgement, ms | 1,930 | 2,008 | 2,016 |
| Slowest recovery from a fault, ms | 3,599 | 4,126 | 3,195 |
| Most robots without a lease after a rotation, with no recent restart | 10%, 0.1% | 5% | 3% |
| Within 5 s of the Byzantine replicas' restart | 6% | 28% | 15% |
| Within 3 s of six gateways' restart | 35% | 51% | 29% |

**Every safety check passed each time. P5 failed twice, and held on the final code.** No correct feed was suspended. Before 566c93d, the enrolment's
bursts could still drop every fragment, which kept attestations on TCP for a minute; that delay now starts at 2 s. This is the probable reason for the
gain, but it rests on one run on other hosts, without traces. Three short runs had passed once before, and the bursts themselves remain.

The first run broke the rule that clocks agree within 50 ms, which added about 60 ms to every renewal, and its last three faults came 12 s late. Later runs first
synchronized the clocks. The second was meant for 566c93d, but got the previous build, which is why there is a third.

The links are below the manual's sizing: 1.67 Mbit/s for a site instead of 2, and about 62 kB of queue for all six instead of 64 kB for each. The check
and its limit are unchanged.

## A gap in the checker

`lifts_one_revocation` guessed which decision an entry had lifted, and never asked whether all were gone. It now reads the digest from the
entry, and `lift_is_complete` requires that a lifted revocation covers only robots that the command named as failed. Neither finds a violation
in the history of seed 9501, which has 49 such lifts. Each of the 52 checks has a test that makes it fail.

## Recorded histories of ea722223

A model that wrote none of the code ran an earlier model's recorder and checker, which are independent of `audit/`, on unchanged release programs.
Each of six runs had seven replicas, three gateways and eight agents in separate network namespaces, on four shared cores, for 170 or 200 s.
Two replicas were Byzantine, or had their disks emptied, damaged or rolled back. Any process could be killed, paused or disconnected.

The histories have 349 faults, 2,046 acknowledged decisions, 3,647 reads, 395 verified leases and 424,549 trusting verdicts. None shows a lost
decision or wrong trust. Trust ended at most 2,035 ms after the command's exit.

The checks were:

- P1, R3, R5: Each response agrees with a replay of the final log, read after a restart of all replicas.
- P2 (expiry), P3, P4 (served leases), R9: Each verdict, lease and message agrees with the replayed states and the faults' intervals.
- At the end all servers are ready, and each agent trusts exactly its admitted peers.
- R8: Trust ends although the replicas cannot reach each other to commit a revocation.
- Resent removals are in force, unsent and discarded ones are not in the log, and no token exceeds its count.
- 179 backups cover all earlier acknowledgements. A restore keeps each removal, and the exported log verifies.
- R11: 47 separate rounds had one or two faulty replicas and 71 epoch changes, many with crashes. Revocations and leases worked with as many more replicas stopped as `status` allowed.
- A withdrawn key lost the reports within one 5 s poll, with seven, five and three replicas reachable.

Four results of the checker are not violations. Three are documented exits with code 3, of `backup restore` and `decision resend`. The fourth called
a revocation's correction forged, because the command prints its digest only after the submission.

Slow links showed two bugs: [a false quorum alert](bugs/console-read-causes-false-quorum-alert.md) and
[leases that end in a large import](bugs/large-import-ends-site-leases.md).

Not checked: latency and scale (P5), clock faults (R7), power loss and full disks, leases that no gateway served, lying gateways,
the rules of feeds and sessions, client libraries, connectors, the console's other promises, upgrades, deployment, alerts and limits on input.

## Recorded histories of 6cea72a4

A model that wrote none of the code extended an earlier model's recorder and checker, which are independent of `audit/`, and ran them on unchanged release programs.
Each of three runs had seven replicas, three gateways and eight agents in separate network namespaces, on four shared cores, for 170 s.
Two replicas were Byzantine, or had their disks emptied, damaged or rolled back. Any process could be killed, paused or disconnected, lose its route or UDP, or get 500 kbit/s.

The histories have 216 faults, 12 key rotations, 999 acknowledged decisions, 285 further revocation commands, 1,434 reads, 198 verified leases and 232,033 trusting verdicts.
None shows a lost decision or wrong trust. Trust ended at most 2,024 ms after the command's exit.

The checks were:

- P1, R3, R5: Each response agrees with a replay of the final log, read after a restart of all replicas.
- P2 (expiry), P3, P4 (served leases), R9: Each verdict, lease and message agrees with the replayed states and the faults' intervals.
- At the end all servers are ready, and each agent trusts exactly its admitted peers. Four replicas exited after disk damage, and rejoined with empty disks.
- Each read has every confirmed or resent revocation and the imported number of robots. No robot in a note or further section is revoked.
- 80 online and 3 offline backups cover all earlier acknowledgements. A restore keeps each robot's status, site, zones and key, and the exported log verifies.

The checker first failed two runs, and was corrected afterwards. It expected one decision where a revocation without a preview added a correction (P1).
It also misread `undone` of `decision status`, which names admissions and reinstatements too, but gives exit code 3 only for a removal. The corrected checker passes all three, and detects 30 of 30 mutations.
Three further runs of 60 s, which the counts omit, passed it without a change. So did three full runs after the last fix, on cfd5d1d.

Not checked: latency and scale (P5), clock faults (R7), censorship (R8), power loss and full disks, leases that no gateway served, lying gateways,
replica replacement, join tokens, gateway keys, discarded decisions, the rules of feeds and sessions, client libraries, connectors, the console, upgrades, deployment, alerts and limits on input.

## Not done

- No run on separate machines had an old disk, a replacement or a clock fault.
- Nothing shows how many unsynced writes each power loss dropped.
- The changes for separate machines add or tighten checks. A second model has read only 7fdaeec and 635d59b.
