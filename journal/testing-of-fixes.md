# How the fixes of 0.4.0 were tested

Every tester was a model that wrote none of the code, and used the real programs. Their finds are in `bugs/`.

## Release 0.3.0

| Part | Runs without a find |
|---|---|
| Core | 11 recorded histories under kills, partitions, clock steps, replacements and hostile proposers. They checked P1 to P4, R2, R3, R5, R9 and R11, but not P5, R8, resends, tokens, imports or restores. Three runs with power losses on ext4 kept all 693 acknowledged decisions. |
| Robots | About 1,100 random operations on four agents, with no trust beyond 2.5 s |
| Operator tools | 856 decisions of eight clients under faults, with searches, backups and a restore |

These three testers found 22 bugs, two of them twice.

## The fixes

| Part | Runs without a find |
|---|---|
| Replicas | 45 simultaneous power losses of all seven, and runs with mixed versions, wipes and damage, lost none of 1,481 acknowledged decisions. Byzantine misuse of the new records was only read. |
| Submission | Six recorded histories. The checker objected only to the new exit code 3 of `decision status` for an undone removal. |
| Robots and gateways | Every mix of old and new replicas, gateways, agents and libraries. The longest trust after an acknowledgement was 2.43 s, with an old agent whose clock lost 10%. Steps of the clock, forks and reloads were only read. |
| Recovery | Two recoveries in a row of a fleet that 0.3.0 had deployed, with the playbook killed at 11 points |
| Selection | 236 pasted texts through both releases |

Each of these testers found bugs, about a third of them caused by a fix. They also compared every changed assertion with
its predecessor. These became weaker and stayed so:

- `test_input_limit_survives_a_restart_of_the_adapter` waits for the write, but not its sync, before it kills the adapter.
  [An expected failure](bugs/ros2-kill-forgets-limit.md) covers an earlier kill.
- Two waits in `cli/join/changes.rs` allow 65 s more, for which agents now keep replaced gateways.

## Commit 1185f61

| Part | Runs without a find |
|---|---|
| Core and client | Eight recorded histories with 6,410 decisions and 2 million verdicts, under kills, partitions, slow links, damaged disks, replacements and two Byzantine replicas. They checked P1 to P4, R3, R5, R8, R9, resends, tokens and restores. The machine was too loaded for P5. |
| Operator tools | Eight upgrades from 0.3.0 under load with real agents, seven of them with faults, lost none of 2,620 decisions. Its backups, saved revocations, tokens and keys worked, and the playbook's upgrade passed. |
| Robots and connectors | 1,009 random steps with five agents, and no trust beyond 2.5 s in 296,000 verdicts |

These three testers found 21 bugs. Seven were in repeated or longer restores.

## The fixes after it

| Part | Runs without a find |
|---|---|
| Replicas | Two runs with mixed versions kept all 704 acknowledged revocations. Four fault runs had no violation. |
| Gateways | Eight kills after key rotations, and one sequence of faults for each mix of versions |
| Radio | 91 runs in virtual time on unused seeds. No field scenario newly missed a target of degraded time or renewals. |
| Restores | Nine kills of a restore of 20,000 robots, and 1,571 random operations between repeated restores |

Each tester found bugs again.

The fixes for slow links (d105db3) and withdrawn gateway keys (d104a1a) were only read. Of the fixes of these testers' own finds, only that of the
bridge's traffic had a further tester.

A slowdown of 1.1 s after IPv4 fails at a site's only dual-stack gateway did not repeat: 1 of 13 rounds had 0.2 s, and 0 of 10 with 0.3.0.

## Commit ea72222

All 95 reproductions of the bugs of 0.3.0 were absent.

| Part | Runs without a find |
|---|---|
| Core and client | Six recorded histories with 349 faults and 2,046 decisions ([the promises checked](promise-check.md)) |
| Operator tools | Three upgrades from 0.3.0 under load lost none of 755 decisions. 150 variants of users' files. |
| Robots and connectors | 364 random steps with 250,000 verdicts, and models of the bridge and the console's API |

These three testers found 19 bugs.

## The fixes after ea72222

Four more testers found 13 bugs, and 12 of them were caused by a fix. Every change to how a gateway or robot shares a scarce link
passed its own tests, and five of them were undone after a tester's run:

| Undone | Because |
|---|---|
| Shards of large updates | [A late shard started a loop of snapshots](bugs/late-shard-starts-snapshot-loop.md). |
| The radio's overload state | [A gateway's crash ended leases](bugs/overload-delays-gateway-failover.md). |
| One snapshot source after an outage | [A slow replica prolonged the outage](bugs/slow-replica-prolongs-uplink-outage.md). |
| The port in a session's destination hash | [A change of port slowed the site](bugs/second-gateway-port-ends-peer-trust.md). |
| A shorter timeout for epoch changes | [It applied to thin uplinks too](bugs/quiet-thin-uplink-counts-as-fast.md). |

These tests became weaker and stayed so:

- `vda5050-reads-other-sites-changes.py` no longer counts the 0.25 MB of the bridge's start.
- Behind NAT, a forwarding gateway may get a copy of a delivery. [No gateway can avoid that](bugs/gateway-takes-over-session-behind-nat.md) for both orders of the routes.

A last tester ran the final fixes briefly on a debug build: 16 pasted tables, six Unicode labels, eight restores, four resends, the bridge,
the adapter, and the console with stopped gateways or with two replicas down and one slow. It found three open bugs, in
[the bridge](bugs/vda5050-restart-pauses-moved-successor.md), [a repeated restore](bugs/restore-relists-decided-retirement.md) and
[an import](bugs/import-normalizes-label-syntax.md). The undoing commits got only the three reproductions for the radio and the port, which passed,
and one history with 30 faults and 193 decisions, whose checker objected only to two exit codes of `decision status` (one was the documented 3, and
the other was not inspected).

Four leads about resends, contacts and backups were all real, and are fixed: [a resend's search](bugs/resend-reads-whole-history.md),
[a correction's digest](bugs/correction-digest-follows-submission.md), [a restored enrolment](bugs/exposure-ignores-restored-enrolment.md) and
[a lost progress record](bugs/offline-backup-counts-lost-progress-record.md).

## Leads on robots and alerts

| Lead | Result |
|---|---|
| Two publishers on one `--limit-input` topic | [A bug](bugs/ros2-shared-input-lifts-limit.md) |
| Ten robots that keep `QleaseRobotsSilent` firing | [A bug](bugs/small-outage-hides-large-one.md) |
| Alternating forged cookies | The probes have no backoff, but 200 forged cookies caused at most two each, and closed no session (`each_forged_cookie_causes_at_most_two_probes`). Left unchanged: a backoff would let the next forged cookie replace the true one before its probe leaves. |

## Checks of replaced tests

A model that wrote none of these changes checked them.

| Change | Result |
|---|---|
| The console's scroll test (509921d) | As strict. It fails after an injected scroll of one pixel, a scroll to the top, or a loss of focus. |
| `mutate_bytes` (d2943ed) | As strict, by reading. Every call still changes its input, with the same first draw. A draw without effect now flips a bit instead of drawing again. |
| Routes behind NAT (7b64c3d) | The three tests in `routes.rs` fail without the fix. The one with real robot cores passed. It now compares the deliveries of both routes, and fails too. |
| Session probes (a01074d) | Both tests in `forged_sessions.rs` fail without the fix. `delayed_welcome_does_not_rewind_the_sequence` tests something else, and passes either way. |

Four weakened tests are strict again:

- The black-box recorder retires an active robot.
- `testing/links/check.py` requires all six feeds on TCP, after waiting for the end of a standby. A feed on standby is on UDP.
- `shared.test.js` requires that a disabled account's first request is refused. It repeats only an attempt in which a stall can have suspended the check.
- A replica that ignores the feed's filter has [an expected failure](bugs/resumed-replica-suspended-after-gateway-restart.md).

## Leads in the servers

| Lead | Result |
|---|---|
| A replaced key's progress mark | [Fixed](bugs/replaced-key-leaves-progress-mark.md) |
| The disk forecast after a move | [Fixed](bugs/disk-forecast-counts-move-as-growth.md) |
| One handshake permit beside two hung replicas | [Fixed](bugs/hung-replicas-delay-key-removal.md) |
| The response budget of a replica that crashes repeatedly | [At most 0.65 s slower after 60 crashes](bugs/peer-rereads-whole-log.md), so unchanged |

## Commit 99b1cc2

| Part | Runs without a find |
|---|---|
| Core | Five recorded histories with 1,679 decisions, 313,070 trusting verdicts and 19 replacements, each round with two faulty replicas. One alarm of the checker, about the tester's own rejected revocation, was not inspected. |
| An aged cluster | 11,700 blocks with 44,046 revocations under crashes and power losses, across the start of pruning, and an audit log of 1.1 GB |
| Operator tools | 3,484 commands under 91 faults, 138 backups and 41 restores |
| Robots and connectors | 123,000 trusting answers under 178 faults, the latest 1.87 s after an acknowledgement |

These four testers found 27 bugs. The simulation passed 16,000 seeds from 6,000,000. `cargo test --workspace` passed on two shared cores in 33 minutes.

## The fixes after 99b1cc2

Six testers found 12 bugs, each caused or left by a fix. Four upgrades from 0.3.0 under load lost none of 983 decisions.

- The feed fixes got four short runs. The reconnection of a feed with a backlog (2d8a0b5) and the larger snapshots (3df0f0e) were only read.
- So were the restore and offline backup fixes (dd027b7, 5eaddd9), and 8d49d35, 73e8623 and 99a30b8 beyond their own scripts.
- No tester has seen c310850, or the fixes of those 12 bugs and of the aged cluster's two.
- `replica_that_was_silent_cannot_send_a_burst_of_useless_messages` does not count the handshakes of reconnections, and the simulation would miss a loop of them.

## Commit 7dda529

| Part | Runs without a find |
|---|---|
| Core and feeds | Two recorded histories with 69 faults and 535 decisions. Three alarms about `decision status` were not inspected; [a later tester](promise-check.md) found that check outdated. |
| Operator tools | Two upgrades from 0.3.0 with 1,376 decisions, 26 faults and 73 backup parts, and the runbook's recoveries |
| Robots and connectors | 83,474 checks under 125 faults, with no trust beyond 1.98 s |

These three testers found 15 bugs. All 56 mutants of the code were caught. So were four more, by the unit tests of 1fd1e8d, 5eaddd9 and e24bed3.

## The fixes after 7dda529

These fixes had the least testing by others.

- A tester ran the changes to lists of IDs, and found two bugs, for which [one change was undone](bugs/unverified-mixed-list-revokes-wrong-robots.md).
- Stored contact reports were only read, which gave [one bug](bugs/shared-directory-hides-contacts.md). Nobody has run them with a large site.
- The fixes of feeds, `join` and the VDA 5050 bridge were read, and their own scripts repeated.
- No tester has reported on the fixes of the progress record, the ROS 2 adapter, the playbooks, the console, leading exclusions or joint lifts.
  The last [recorded histories](promise-check.md) include the first.

On 6cea72a, all 95 reproductions of the bugs of 0.3.0 were absent.

## Clocks, reports and durable writes of 0.5.0

| Part | Runs without a find |
|---|---|
| Vote files | Ten kills of all replicas under load, each with damage to two `votes.log` and five `votes.copy`. Five changes of four replicas between 0.4.0 and this release. |
| Clocks | A backward step of 40 s while all replicas were down, with an emptied disk and a further restart: a restarted agent had no lease for 45 s. 450 leases verified with a clock 250 ms slow, 200 ms slow or 250 ms fast. |
| Reports | A withdrawn gateway key, and a full disk with a kill and a rotation |
| Challenges | Pending across a rotation, a reload of the same bundle, and restarts of the gateways or the robot |
| Feeds | 38 rounds with a paused and then two killed replicas on 2 Mbit/s, with rotations and restarts of gateways. No feed was suspended, but gateways rejected one preimage and one signature of correct replicas, for an unknown cause. |

The tester found bugs in [moves](bugs/contacts-hide-moved-witness.md), [the reader's clock](bugs/reader-clock-shifts-periods.md), [quick restarts](bugs/quick-restart-hides-lost-contact.md),
[rotations](bugs/rotation-withholds-contacts.md) and [a challenge's timeout](bugs/challenge-exceeds-its-timeout.md). Two refusals are unchanged. A reload of a later epoch than the
agent knows refuses pending challenges, which must be repeated. An agent that cannot store a new epoch reports `gateway_unreachable`, beside its `storage_error`.

## Leads that nobody has run

| Part | Lead |
|---|---|
| Feeds | The zone table needs four signers with a connected feed. Two lying replicas and two suspended feeds might withhold it. |
| | Two crashes just before `discard_backlog` closes a feed could leave four feeds, and `discard_savings` could get a slow correct replica suspended. |
| | `read_updates` does not limit removals, and its answer is exempt from the budget. Its headers count as recent, so robots may be sent many. |
| | A faulty replica can send a partial frame on an idle connection, and `snapshot_request_count` survives a disconnection. |
| | Gateways logged invalid preimages, invalid signatures and exceeded datagram budgets of correct replicas, in runs with faults. |
| | A snapshot that skips headers may still leave a superseded one queued. |
| | After 1 s, `collect_answers` stops at the third key list, which may be outdated. |
| Operator tools | A resend of 1,560 committed decisions took 208 s. |
| | A replica's wrong clock may misdate an offline backup. Restoring gateway keys was once refused for all, because one was withdrawn. |
| | `--block-unknown` may not block `ghost` in the row `ghost (stolen)`. |
| Contacts | Emptying a shared state directory removes its locks. A restart after a backward clock step may discard intact records. |
| | A retirement that was created before the period and applied later is not counted as a witness's. |
| Robots | The scenario `overload` leaves robots without a lease for 40 to 45% of the time, against a recorded 29 to 43%. |
| | After a backward step of over 2 s, a restarted agent may accept replayed leases from before it. |
| | After a restart, the ROS 2 adapter may take the older of two latched zones, and forget the limit of a stalled publisher on a shared topic. |
| Replicas | One slow sync suspends the sync of the progress record. Bursts with syncs of 40 to 49 ms were not measured. |
