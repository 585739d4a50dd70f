# Second reading of the code

This is a second reading by a model that did not write the code, not an outside audit. It covered the core,
consensus, replica, registry, net, client, gateway, robot and agent crates and both integrations, as they were when
`98a1845` was current. Later code, the console and the bindings were not read.

The reading found no fork, wrong lease or loss of an acknowledged decision. It found three wrong answers, and
limits that held for one connection or one frame but not for one attacker.

## Bugs

Each was reproduced before its fix, except where the row says otherwise. Memory sizes are computed from the frame
limit and the measured element size; no process was driven out of memory.

### Wrong answers

| Bug | Fix | Test |
|---|---|---|
| A viewer's `retire` was reported as rejected. After the documented role change (remove, then add the same key), a faulty replica could propose it, and the robot was retired permanently. | A removed key cannot be added again. | `rejected_decision_does_not_apply_after_its_author_gets_another_role` |
| An administrator who submitted another's proposal for their own removal got `Rejected` from all replicas on a retry, although it had applied (R3). | Such a caller gets `Unavailable`, so the outcome is unknown. | `r3_applied_decision_is_not_rejected_when_its_submitter_was_removed` |
| Sequence numbers were kept per nonce, so a delayed position verified after a newer one. The API promised order. | A verified message advances every held nonce. | `older_message_is_rejected_after_one_under_a_newer_nonce` |

### One party could block revocations

| Bug | Fix | Test |
|---|---|---|
| A site operator could fill both mempool classes. All revocations, and the removal of that operator, were refused. | One author gets half of what is free. | `r8_operator_who_floods_the_mempool_blocks_neither_revocations_nor_their_removal` |
| An operator's removal had the lower priority, behind that operator's flood. | It has the priority of a revocation. | `r8_removals_are_proposed_before_a_backlog_that_fills_every_block` |
| A viewer could fill the receipt queue, and requests for old heights were signed first. | One queue per operator, served in turn. | `flood_by_one_operator_neither_excludes_nor_delays_another` |
| Quotas were per connection. A request waited for 63 queries of a viewer with 64 connections. | One quota per operator key. | `viewer_with_many_connections_does_not_queue_ahead_of_another_operator` |
| 1,024 idle TCP connections from one host aborted every earlier handshake. Each CLI command needs a new one. | The host with the most handshakes loses its oldest. The listener raises the soft limit on open files. | `connection_flood_does_not_abort_the_handshake_of_another_host` |
| One label with U+FFFF made Mosquitto disconnect the VDA 5050 bridge. Another revoked robot got 0 of 5 pauses. | The label is skipped; 5 of 5. | `test_label_that_is_not_one_topic_level_is_rejected` |

### One party could exhaust memory

Borsh limits what it allocates for a length prefix, but not the growth from wire to memory.

| Sender and victim | Bug | Fix | Test |
|---|---|---|---|
| Replica, every gateway | A 64 MiB feed message decoded to 1.4 GB of deletions or 2 GiB of removal sets. | Count limits while decoding; about 110 MB of deletions remain possible. | `qlease-core/tests/api/feed.rs` |
| Replica, every gateway | Deleting absent index 1,048,575 left an update valid and made its tree 32 MiB. Trees are retained for 1.5 s. | Skip such deletions, and prefer the shortest update. | `deleting_an_absent_leaf_allocates_nothing`, `update_padded_with_redundant_changes_is_not_applied` |
| Replica, client | A 4 MiB response decoded to 470 MB. | A count limit; a page of log entries can still reach 160 MB. | `result_past_the_robot_limit_does_not_decode` |
| Anonymous host, replica | A 1 MiB request decoded to 39 MB, on each of 128 connections. | A count limit. Unknown keys get 48 KiB frames and their own connection pool. | `command_past_the_entry_limit_does_not_decode`, `only_an_operator_may_send_a_large_request` |
| Anonymous host, replica | Send queues of 512 MiB as a gateway and 2 GiB as a client. Not reproduced. | A shared budget, 64 MiB per host and kind. | `host_gets_half_of_the_free_budget_and_a_refund_for_dropped_frames` |

Three of the fixes admit a sender while it holds less than remains free. A fixed share per sender would be either
too small for one bulk enrolment or too large for 1,024 operators. Evicting from the largest holder would drop
decisions that other replicas already count as overdue.

## Dependencies

| Dependency | Checked | Result |
|---|---|---|
| Malachite 0.8.2 | The host against the core's handlers, driver, vote keeper and state machine: trusted `ProposedValue`, swallowed effect errors, sync before send, payload validity, replay order, certificate checks, lost votes, idle timers, block sync, rebroadcast, future heights, proposer selection, stale timeouts, reentrancy, repeated verification, local evidence, randomized signatures | All 17 are handled. |
| redb 5.0.1 | Default durability, two-phase commit, quick repair, `retain` | No mismatch. Quick repair verifies no checksums, so silent disk corruption counts as a faulty replica. |
| Linux `fsync` | Errors, directory entries | **Two mismatches.** An error is reported once, so a restarted replica could take cached pages for durable; a failed sync now drops them. A new data directory's parent was not synced. Neither has a test, which needs a failing block device. |
| rustls 0.23 | Raw key signature check, optional client key, resumption off on both sides | No mismatch. |
| aws-lc-rs, ml-dsa, fn-dsa | Key parsing, seeds, hint decoding, warnings | No mismatch. aws-lc-rs also accepts DER keys, which the size check excludes. ml-dsa is unaudited; fn-dsa precedes its standard and is opt-in. |
| ml-kem | Modulus check, implicit rejection | No mismatch: a pair key is cached only after a tag verifies. The crate is unaudited. |
| Linux clocks, UDP, GSO | Read order, suspend, slew, truncation, segment limits, fallback | No mismatch, judged from memory of the kernel's behaviour and not from its source. That was wrong; see below. |
| DDS | Reliability, history and durability settings, also from memory | A restarted adapter forgot input limits; it now stores them. It hears no best-effort publisher, which is documented. |

## Wrong guesses

- Certificates that a faulty replica assembles from correct votes would reach a fatal path in Malachite, because
  the seeded test altered only single messages. A new test does this; 400 seeds found nothing.
- A round certificate would lose its votes' types on conversion, and stop the replica. Malachite keeps them.
- Two liars and a lagging replica could make a read stale. The height bound prevents it.
- The ROS 2 adapter's `take()` would fall behind a fast publisher. Its history depth is 1.
- The first test of the removal's priority passed without the fix. It copied
  `r8_revocation_is_proposed_before_waiting_enrolments`, whose large decisions always leave room for a small one.
  The new test fills the block with small decisions, and covers revocations too.

## Clocks, UDP and DDS against their sources

The two rows above that came from memory were checked again, against Linux 6.12.124, man-pages 6.03, chrony 4.3's
manual, Cyclone DDS `2c4325b`, rmw_cyclonedds `11f66b3`, Nav2 `f5947c7` and the installed Paho client.

| Source | Mismatch | Evidence | Fix |
|---|---|---|---|
| chrony.conf(5) | R7 assumed 500 ppm. chrony slews at 83,333 ppm by default, and the `maxslewrate` that we advised does not limit its frequency correction (100,000 ppm). | Arithmetic: the bound could fall 25 s behind between two measurements. It takes a false time source and withheld fresh leases. | The robot adds each fall of `CLOCK_MONOTONIC` against `CLOCK_MONOTONIC_RAW` to its bound. |
| `sock.c`, `timer.c` | `SO_RCVTIMEO` runs on the timer wheel, so `wait_for_event` overran a control cycle. | Median lateness of 10, 100 and 500 ms waits at 250 Hz on busy cores: 8.6, 5.6 and 24.8 ms; with `select` 0.2, 0.3 and 3.1 | `poll`, then a non-blocking read |
| `udp.c` | A connected socket reports ICMP errors, which the driver took as fatal. | Unit test | They count as loss. |
| Experiment | Datagrams that wait for ARP hold the send buffer, and both robot drivers blocked on it. | The 94th send of 900 B to absent neighbours blocked for 3.06 s. | Sends never wait. |
| `sock.c` | Buffer sizes are limited silently. | The usual limit held 512 of 4,000 small datagrams. | The package raises the limits; the gateway and `doctor` warn. |
| DDS QoS matching | A best-effort or latched speed limit never arrived, so the robot drove faster than that limit. | Both tests failed before the fix. | Three readers for each input |
| rmw_cyclonedds | ROS 2, not DDS, applies `ROS_AUTOMATIC_DISCOVERY_RANGE`. The adapter was discoverable on the whole subnet. | Reading | It follows the variables. |
| Nav2 | `cmd_vel` is `TwistStamped` by default, and ours was `Twist`. | Reading | Same default |
| Paho | TLS worked and checks the host name, but a refused certificate was logged without its cause. The password went in clear by default, and the port stayed 1883. | Three tests failed before the fix. | All three changed. |

No mismatch: the GSO limits and error codes (the fallback passes its test with an MTU of 1,000 B); GRO, which a socket
gets only on request; partial `sendmmsg`; Nav2's validation of `SpeedLimit`; topic and type names.

Wrong guesses:

- udp(7) says that an unconnected socket gets ICMP errors too, which would stop a gateway. The kernel delivers them
  only with `IP_RECVERR` or after `connect`.
- Slew would shorten a replica's receipt delay. It does, but both of its clocks slew together, so a wall clock within
  50 ms keeps the bound of 2,350 ms.
- Running robots on `CLOCK_MONOTONIC_RAW` would be simpler. It stops in suspend, and every client compares
  deadlines with `CLOCK_BOOTTIME`.

## Caveats that became checks

| The documents said | Now |
|---|---|
| Turn on `udp.rate_limit_per_ip` | It is on. Loopback is exempt, so `qlease dev` and the simulator need no setting. |
| Firewall the gateway's status port | Reports need a key that three replicas list. A list of keys in each gateway's file was simpler, but removing an operator would not have reached it. |
| A site operator can grow the state | Two cluster-wide limits. A quota for each operator would need stored counters, on which replicas upgraded at different heights would disagree. Old and new replicas still disagree past a limit. |
| Clients must share the agent's time namespace | The greeting has the agent's time. Before, a client under `unshare --time --boottime -100` connected. |
| Never enrol simulated robots in production | `sim enrol` refuses a cluster with other robots. |

## Review of the changes after `e617ae3`

A model that wrote none of them read the changes up to `135974c`. It found no wrong lease, receipt or verdict.
Each fix has a test that fails without it.

| Defect | Evidence | Fix |
|---|---|---|
| A compact proposal took one of its sender's 64 queue slots, although it expands before its signature is checked. | A frame of 2,635 B that names one pending decision of 10,000 entries three times took 10 ms at `opt-level = 1`. Two faulty replicas could queue 128 ahead of correct votes. The stall itself was not reproduced. | One waits at a time, like a request for blocks. |
| A gateway fetched the operators' keys only for a status request. If the first came during an outage, it withheld the reports. | Reproduced with real processes | It also fetches once it serves leases. |
| The slew read repeated until three clock reads took at most 100 µs, which may never happen under a tracer. | Unit test with a slow clock | Eight attempts. A slow read errs towards a later time bound. |
| The replica page said that headers and the receipt delay change in one step. | They are now separate events, in the order that R2 needs. | Corrected |

| Check | Result |
|---|---|
| Data directories of `e617ae3`, after a key rotation and SIGKILL | The new build opens them, lists the same robots and commits. Each build verifies the other's audit archive. |
| Simulation: 6,000 seeds from 7,000,000 at `7660a14`, and 12,000 from 7,200,000 at `135974c` | No failure. Trust lasted at most 2,285 ms after an acknowledgement. |
| Simulation: 5,000 seeds from 7,100,000, with the size and age thresholds of compact proposals removed | No failure. The standard run's 20 decisions are unlikely to fill a block of 12 KiB. |
| Fuzzing, 60 s each | No finding in 1,137,049 inputs for the new `proposal` target, 962,741 for `frames`, 38,316 for `robot`, 27,824 for `gateway` and 6,854 for `replica` |
| New tests of three empty disks and of a stalled subscriber | They fail if a replica rejoins without its nonce, and if the agent's connections share a write lock. |
| Changed tests and checkers | None is weaker. The test of time requests has a new workload with the same rate limit, and also counts the robots served. |
| Simulator | No latency or availability definition changed. A thread that is behind now serves renewals first, so its renewal latency counts only together with `generator_late_percent`, which is weighted by time. |

Left as they are:

- `qlease-replica/1` gained two messages. An older replica reports a compact proposal as invalid and cannot vote for
  it. A new protocol name would instead split the cluster during a rolling upgrade. Mixed versions were not run.
- Two faulty replicas and a correct one that lags can confirm a removed operator's key to a gateway. That exposes
  only status reports.
- A fault-injection replica alters a compact proposal only if it has seen all of the omitted submissions.

Wrong guesses:

- A rebroadcast would overwrite the one stored proposal that peers can request. Only votes and certificates are
  rebroadcast.
- Requests for a proposal could repeat forever. Each answer omits fewer decisions; the fuzz target asserts it.
- Skipped checks would hide a simulator's lag. A late check counts its whole delay.

## Review of the attester's event queue

A model that did not write the queue found three defects by reading, now fixed: an overdue queue could grow without limit,
site snapshots waited outside the send budget, and a receipt delay could share a clock reading with an older attestation.
With every block waiting, 10 of 5,400 seeds failed P4, because the observer missed headers that all replicas had queued when they crashed.
It now records those. The 10 seeds and a rerun of the first 2,600 pass; the longest lease expires 2,347 ms after an acknowledgement.
A second model read that correction, and the one to `effective_at_holds` in the promise check. Neither removes a check.

## Open weaknesses

None of these was reproduced. Three further findings are fixed; see
[decision-ordering.md](decision-ordering.md#findings-of-the-code-review).

- A faulty replica can keep the log busy with key registrations and pad its own blocks to 2 MiB. Two of them can
  keep about 6 GB of blocks on every disk.
- Until it is removed, a site operator can lengthen the audit log, enrol 1,048,576 robots in each of its sites, use
  up the growth limits for all site operators, and keep 16 MiB of decisions ahead of other revocations.
- Limits on anonymous connections and a gateway's rate limit are per address.
- A feed needs no credential, so whoever reaches a replica can read every site's grants. Gateways would need
  enrolled keys.
- A false time source can still slew up to 10% off one running lease, 300 ms, unless chrony caps it. A leap second
  that all replicas take as a step can extend a lease by up to 1 s.
- A hostile gateway could make a robot allocate about 10 MiB while decoding a removal set. Removal sets now stay
  encoded, but an object of up to 149 KiB and its decoded copy are still too much for a small microcontroller.
