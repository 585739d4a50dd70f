# Tests that changed with the designs of 0.5.0

A model that wrote none of the changes compared the tests, harnesses, emulator, checkers, scenarios and benchmarks with those of 69964932, by reading.
It ran nothing. The rows marked * come from an earlier comparison with 93a7c78, and were checked again.

## Still open

| Check | Was | Is | Consequence |
|---|---|---|---|
| Shedding after a path gets longer (`shedding.rs`, a new test) | Ends within five sync periods | Seven | The limit rose with the change that takes more samples while a robot sheds. |
| Signature suite of scenarios, benchmarks and the deterministic simulation | ML-DSA-44 | The new default, with 28% of the certificate size | Every field limit is easier to meet. `ml_dsa.rs` runs five scenarios with ML-DSA alone, and its two known issues as expected failures. |
| Seeds of the short uplink queue | 28, and 1 to 200 | 28, 1 and 2 | An expected failure stopped at its first miss. The passing test covers few of its seeds. |
| Seeds of the slow radio | 1 to 30, until the first miss | 1 to 10 with ML-DSA, and 4803 and 5001 with the whole fleet | All 30 passed once. The default suite runs only seeds 1 to 3. |
| Proof that `overload` overloads | The channel is 80% busy | Robots are limited for 80% of the time | Admission leaves the channel about 70% busy, but robots that shed without need would also pass. The capacity is still half of the measured demand. |
| The `--control` runs of the converted scripts* | Repeated a test without its trigger | Deleted | No run shows that the trigger alone causes a failure. |
| The benchmark of 200 real agents | 12 Mbit/s | 50 Mbit/s, and a tolerance of 10% instead of 15% on bytes | Weaker, and the old rate would fail: the agents [disagree with the simulator](network-emulation.md#with-syncs) on slower channels. |
| Outstanding certificates behind a narrow downlink (`test_admission.py`, a new test, 74c62d0f) | All of six agents within 120 s | Half of twelve within 150 s, and an expected failure for all of six within 20 s | Weaker: no passing test requires that every agent gets through. [The bug](bugs/narrow-downlink-ends-all-leases.md) stays open. |
| The fixed crowded zone* | An expected failure | Three seeds in each of two tests | Other seeds are untested. |

## Justified by a change of the design

| Check | Was | Is | Reason |
|---|---|---|---|
| Upgrade of the replicas (`test_upgrade.py`, `testing/agents`, `run-playbook`) | All seven in turn, with no slowdown | One, and then six together with the site, in 5 s | [The feed protocol changed](upgrade-order.md#from-040). Decisions in a mixed cluster are still tested. |
| A lone robot's recovery after silent gateways* | 300 ms, under 100 requests | 1,050 ms, under 30 | It may send no more than usual. A fleet must recover in 300 ms again, because the first sync makes the gateway [push to the others](admission.md). |
| Return of a one-sided peer to a gateway that delivers again* | 3 s | 15 s | Its only evidence is a retransmission every 2 s. A mutual contact still has 3 s. |
| Spacing of pushes to a robot | From the second | From the fourth | The gateway allows a burst of three. |
| A robot's detection of an overload | From its round trips | From the advice of both gateways | Gateways measure the queue. |
| Memory of a key rotation | 100,000 B for a replica, and 35,000 for a gateway | 112,558 and 41,279 | Exactly the delegated keys. |
| Gateways that give an attestation interval of 100 ms | 2,000 | 5,000 | [The packet budget rose](feed-scale.md). |
| Large updates in the gateway's `budgets.rs` | Up to 40,000 grants | 60 | A replica sends no update over 4 KiB. Tests of [deltas](grant-downloads.md) replace those of snapshots. |
| A forwarder behind a shared IP address | Expected failure | The robot gets its proof, and the forwarder a copy | [Each port has a route](bugs/gateway-takes-over-session-behind-nat.md). |
| The checker's expiries | In true time | On a timescale that all replicas share | It comes from the scenario's text, and only the new `cell-timescale` has one. |
| Refused writes on full disks without decisions* | 0 | 7 to 84, and no replica may stop | [The attested time](bugs/backward-step-revives-leases.md) |
| Covered seconds in `renewal/exposure.rs`* | At least 110 | 107 to 108 | An agent's first 3 s count as a gap. |
| The promise check's malformed ID* | `invalid@id` | `unknown-0` | A malformed ID makes a list ambiguous. |
| Fragments of an ML-DSA certificate and of an epoch change, in the robot's tests | 11 and 26, of at most 1,200 bytes | 8 and 22, of at most 1,452 | [Large fragments](lease-update-size.md#large-fragments). New tests drop every datagram over 1,200 bytes. |
| A preview whose replicas are swapped | Costs the whole change | Costs no fragment | The robot finds each key by its hash, and still adopts only the signed bundle. |
| The age at which a cookie is replaced | 5 minutes | 30 | It still expires after 60. |
| A damaged table of an unknown version | Replaced after three paths | Replaced at the start | [The start fetches its changes](boot-cost.md). The test now also checks the widened zone. |

## Second reading of the later changes

Another model that wrote none of the product read the changed and removed lines of the test files, harnesses and fault scenarios from 647271a3 to 51a3a68e,
and the removed assertions of unit tests. It did not read the benchmarks, the scale scenarios or the other fuzz targets.

| Test | Before | After | Verdict |
|---|---|---|---|
| An attestation that overtakes the announcement of its epoch (`datagrams.rs`) | The attestation came first | The announcement came 400 ms earlier | **Weaker:** nothing overtook. Restored. The lease must be as old as that attestation. |
| `r11_closed_epoch_is_no_longer_served` | No wait | 400 ms for unanswered requests for closings | As strict. Another test bounds the change at 300 ms if replicas answer. |
| The alerts' metrics in the walkthrough | Each has a series, except one counter | A replica's labelled metric need only be declared | As strict for the old metrics. Three of the four new ones had a test of their series, and the fourth has one now. |
| Stale leases with a wall clock that is 60 s slow | Cause no measurement | The case has fresh leases | Justified: it cannot be told from a backward step, whose test gained this clock. The cost is a measurement, and no trust. |
| A robot's wait before it measures a backward step | Until earlier leases have expired | 2 s | Justified: the replicas now wait instead, which two simulation tests and the formal model check. |
| A stalled gateway's refusal for a failover | Any request, for 80 ms | A scheduled sync, and not the poll after it | As strict: the same four cases and expiry, and one more answer ([stall traffic](stall-traffic.md)). |
| The dense failover | An expected failure, on up to 20 seeds | A passing test, on one | **Weaker,** although it once passed on 20. Partly restored: a second test passes on seeds 2 to 11, with one fault on each. |
| The bridge's restart of its child process, its exit with its network thread, and its watch of the configuration | Three tests | One, of the configuration | Justified: the proxy has neither a child nor that thread. Every other test of the bridge has a successor. |
| A gateway's shedding under a backlog (`overload.rs`) | Two tests of thresholds | Four of priorities and advice | Justified: the thresholds are gone. |
| The backlog of a replica without filters (`filters.rs`) | An expected failure | The suspension is required | Justified: only a replica of 0.3.0 or a faulty one lacks them. |
| A proxied vehicle whose grant ends | Is not paused | Is paused, and not early | A change of the design. |
| `r2_receipt_delay_starts_after_the_overlap_between_distant_replicas` | 2,200 to 2,350 ms under random delays and clocks; it once gave 2,198 | 2,345 to 2,350 ms, and both runs must be delayed | Stricter, and written by this reader. Fixed delays and clocks alone gave 2,149 to 2,349 ms, and a restart before the measurement gives 2,349 on 100 of 100 seeds. |
| A key that two replicas omit in an outage (`reader_keys.rs`) | Keeps the modes | Loses them if their logs have its addition | Justified: they can be correct, and [have the removal](report-access.md#modes-in-an-outage). A new case has replicas that lag. A further reader agrees: two liars could already hide the modes, by a later omission. |
| A restored cell before its reconciliation (`test_cell_recovery.py`) | A robot is active in two cells | None is active in the restored cell | Stricter: the test asserted [the bug](bugs/restored-cell-starts-with-departed-robot.md). A further reader agrees: it still checks both lost moves and every final status. |
| The start of `test_admission.py` | The limit begins once the gateway has a new chain | Once the agents have it too | As strict as its stated precondition, and 80% is required again. The case that the wait excludes has its own test, which requires only progress. |
| A gateway's restart on a tenth of the radio | An expected failure | Passes the same limit | Stricter. The restart of both gateways is the new expected failure. |
| The simulated operator's site of a robot | From acknowledged moves | Also from three equal reads, after a move was pruned unacknowledged | As strict: three include a correct replica, and no other case changes. |
| The last request of the fuzz target `flow_control.rs` | Chunk 40 | A chunk that no step requests | Justified: the budget for repeated content may delay chunk 40. |
| The code mutant `vote-before-staged-block` | Removes one wait | Removes both | Justified if each wait suffices alone. The first has its own mutant, `tasks-out-of-order`, and the second has none. |
| An import with `Warranty end` beside an empty `until`, or `Mar-27` under `Vendor` | Is accepted | Is refused without an option | Stricter: the tests asserted [the bug](bugs/import-ignores-abbreviated-ends.md). A second reader agrees. |

## The proxy's tests

A model that wrote none of the first three changes read and ran them.

| Test | Before | Now | Verdict |
|---|---|---|---|
| A proxied vehicle's ended grant | No pause | A pause, and none after an extension | Justified by [the design](vehicle-proxy.md#ended-grants), and every earlier check of trust remains. It allowed a pause 1 s before the end, and now allows none. |
| MassRobotics vehicles | No `clock_error_ms` | 20 ms | No leniency: 20 ms was the assumed value, and a new test requires distrust without the setting. |
| The mock's handling of an action without `actionType` | Its MQTT thread ended | It ignores the action | No leniency, because it obeys no such action. Only version 2.0 has that form, so the exception now covers no other. |
| The source of VDA 5050's schemas | Copies of 2.1.0 and 3.0.1 | vda5050-sdk and vda-5050-lib | A second reader finds it no weaker for the product: the same calls remain, on the schemas of packages. The four of 2.1.0 are equal. Of 535 variants of four 3.0 messages, the library also accepts 10, with a negative `headerId` or a mistyped `referenceStateHeaderId`, and refuses 8 more, with a malformed timestamp. A mock's first `connection` message is validated only with its others. |

## Restored

- The shared console's test expected the replicas to reject a revocation at another site. A limited key's command line now refuses it first, so the test asserts that, and then the
  replicas' rejection with a key that reads all sites. This has no second reader.
- The restart of a site's only gateway passes at round trips of 40, 60 and 100 ms, and false echoes pass on 20 of 20 seeds.
- `test_admission.py` requires leases for 80% of the time again. It first waits for hash chains that outlast its measurement, and now also until the agents hold them, because
  [new ones cannot fit its link](bugs/narrow-downlink-ends-all-leases.md). Its limit, windows and workload are unchanged. A second test starts with all certificates outstanding, and requires half of them.
- A stopped simulated robot keeps only the grant table and the preview of the agent's last periodic write, and downloads later previews with the
  agent's code. It notices another access point at the agent's next poll, and none in `private-5g`. Its first boot follows a clean shutdown.
- Two replicas that withhold an epoch change delay it by at most 300 ms, also if the gateway [missed the closings](bugs/withheld-epoch-change-delays-leases.md).
- `cold-boot` has its known issue and its expected failure at 0.5% again, on up to 40 seeds instead of one. A second test passes at 5%.
- A flooding robot gets at most 420 items through, and a gateway's route expires after 15 s.
- `update_padded_with_redundant_changes_is_not_applied` tests again that a gateway prefers the source with the fewest changes.
- An upgrade slows a site for at most 5 s, and the next phase checks degraded time.
- The two `asked_once_a_second` tests count every message, and `assert_deliveries` checks grants, chain signers and indexes.
- Leases continue through a key rotation with unwritable state. They end at a change of a replica or of the suite, which a restart
  [must not forget](bugs/read-only-gateway-forgets-replaced-key.md).
- The two ROS 2 holds last 20 s and 8 s, the key poll has its unit tests, and the test of a lost ciphertext asserts that it drops one.

## No leniency found

The emulator's unicast model and the limits of the other field tests are unchanged. The Byzantine behaviours, the formal models and the
independent verifier only gained cases. Every other removed expected failure has a passing test with the same limit or a stricter one. A search of
the product's changes found no special case for a scenario.
