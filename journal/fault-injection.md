# Fault injection against real processes

## Problem

The promises must hold with two replicas that lie, but no lying code may be linked into `qlease`. A
fault test also proves nothing if its fault never acted, or if nobody trusted the revoked robot anyway.

## Where a liar lives

| Option | Outcome |
|---|---|
| Switches in the replica behind a Cargo feature | Rejected. Cargo unifies features across a workspace build, so they would reach `qlease`. |
| A separate faulty implementation | Rejected. It would have to follow every protocol change just to be taken seriously by its peers. |
| A TLS proxy that holds the replica's keys | Rejected. It cannot reach the disk or the clock, and doubles the handshakes. |
| The real replica in an environment that supplies its clock and files and may rewrite its frames | Chosen. The product has one neutral trait. |

Because the core stays correct, a liar is a full participant until the moment it lies. For censorship
the obvious way is to drop revocations before the core sees them, but such a proposer merely looks
idle. Removing them from its proposals is harder on the others: it keeps offering valid blocks, and
they have to vote out a proposer that is making progress.

Lying gateways are applied at each robot's radio. A gateway has no key, so this is equivalent to a
modified gateway, and runs without such faults pay for no proxy. Robot floods have their own threads,
since 200,000 requests a second from the fleet's threads would measure the simulator.

## Faults that did not act

Every fault counts its own actions, and a count of zero fails a test. Two weak faults were found by
reading the code, though, since their counts were positive:

- `sign_stale_state` did nothing at a site until that site changed. It now starts with the site's first header.
- `sign_future_expiry` signed anew at every step. Once hash chains became the default, gateways ranked
  such a replica last, so robots hardly saw a postdated attestation. For half of the headers it now
  signs one chain and releases it three times too fast.

## Random schedules

140 generated scenarios (130 robots, 32 s) combined one or two liars with up to four behaviours and a
series of power losses, partitions, pauses, clock steps and disk replacements. None violated a promise,
lost a decision or crashed a process. They exposed three defects, all in the measurement:

| Symptom | Cause |
|---|---|
| An infinite renewal time long after an outage | A reinstatement was acknowledged while a later revocation was pending, and the revoked robot counted as eligible. |
| The same, with `conflicting_decisions` | The planned workload made a robot eligible that the fault had moved to another site. |
| A replica reported as unrecovered | It was a liar that delayed its status by 500 ms, and the query waited 400 ms. |

Another 18 runs missed the latency or availability limits at their end. In each of them the load
generator was 63 ms or more behind on an overloaded machine, so they say nothing about speed.

## Measuring P5

The first measurement ran five 4,000-robot scenarios at once on 32 cores, which was too many. Each
behaviour ran three times per design, with 500 revocations in 5 s:

| Design | Runs with generator lag p99 up to 20 ms | Their worst-site renewal p99 | The other runs | Longest acknowledgement, all runs |
|---|---|---|---|---|
| Signature per step (C) | 31 of 51 | 120 to 175 ms | 418 ms to infinite, at a lag of 51 to 360 ms | 1,975 ms |
| Hash chains (D) | 45 of 51 | 106 to 180 ms | 156 to 1,475 ms, at a lag of 27 to 311 ms | 1,745 ms |

The slow runs followed the lag, not the behaviour: with D, each behaviour had a run under 135 ms. No run had a
violation. The latency tests now fail with a clear cause when the generator is behind.

Renewals barely depend on what the liars do, since any five attestations suffice. Decisions do: two
proposers in a row that stay silent, sign invalidly or censor add about 650 to 750 ms to the longest one.

With three scenarios at once the lag stayed under 2 ms, and all 102 runs (two commits, three times each)
met every limit. The later commit's figures are in `docs/performance/faults.md`.

## Degradation beside compromised robots

`compromised-robots` degraded 0.3% of robot-time, nearly all at one site, although no flood ran there.
The radio had dropped 178,109 frames at full queues. One run of that site alone per variant:

| Variant | `degraded_percent` |
|---|---|
| 50 forging robots share an access point with 10 honest ones | 1.23 |
| The same 50 have the access point to themselves | 0.04 |
| 5 forging robots share it with 55 honest ones | 0 |

So it is saturation of one access point, which no protocol on that radio can prevent. The scenario
stays as it is.

## Failures of other systems

| Failure | Test |
|---|---|
| Clients that start together renew together | `known_failures::robots_that_boot_together_do_not_renew_together` |
| Work piles up during an outage; expired credentials cannot be renewed | `known_failures::fleet_recovers_from_a_3_s_and_a_60_s_stall_with_bounded_memory` |
| Stored leases grow the disk and delay a restart | `known_failures::renewals_write_nothing_to_disk` |
| Leader changes extend leases | `suite::proposer_failures` |
| A leader blocked in `fsync` acts on old state | `suite::disks` |
| Clock steps change a lease's lifetime; suspend stops the clock | `suite::robot_clocks`, `suite::replica_clocks` |
| A locked agent stays reachable, and its telemetry is lost | `suite::compromised_robots`; `session_survives_revocation_but_not_key_rotation` in `qlease-gateway` |
| Removing a principal leaves its sessions open | `suite::conflicting_decisions`, `suite::maintenance`; `a_removed_operator_loses_pending_decisions_and_reads` in `qlease-registry` |
| An empty, old or cloned disk, or a second process, signs twice | `suite::disks` |
| A replica cannot rejoin after its peers were replaced | `suite::replaced_peers`, `suite::missed_replacements` |
| A crash between two writes skips entries | `known_failures::power_loss_at_each_sync_leaves_equal_state` |
| A torn log record needs manual repair | `final_record_truncated_at_any_byte_needs_no_repair` in `qlease-replica` |
| A server with a full disk stays healthy | `known_failures::nothing_is_acknowledged_while_three_disks_are_full` |
| A reader that stops reading blocks the server | `known_failures::peers_that_stop_reading_block_nothing`; `logging_continues_when_standard_error_is_full` in `qlease-monitoring` |
| One peer's false height stalls recovery | `suite::byzantine_then_restart`, `suite::disks` |
