# Models, mutants and fuzz targets for version 0.5.0

## Problem

The protocol gained syncs, admission, grant tables, cells, limited keys and pruning. A model compared each test tool with the changes since `93a7c78`.

## Simulation

It ran the real syncs and the real admission. But its network only lost, replayed and corrupted datagrams, which a session's MAC makes harmless, so no gateway ever lied.
Its radio had no queue, and no robot had a grant table or a pose.

| Option for a lying gateway | Verdict |
|---|---|
| Write one for the simulation | A second copy of 17 behaviours |
| Depend on `qlease-chaos` | Adds the runtimes and the fleet simulator to the simulation's own build |
| **Move the fault runner's into `qlease-byzantine`** | It needed only a clock type and an output queue. |

Any gateway may lie during the faults, and gateway 0 keeps lying during the recovery. False notices of a pending revocation are a new behaviour.
All robots share a channel on which a datagram takes up to 80 ms. An average seed has 112 lies and 1.8 overloads.

| Seeds | Code | Result |
|---|---|---|
| 3,200 from 6,000,000 | Before `653cd843` | **1 fails:** [a paced robot never left a lying primary](bugs/paced-robot-never-leaves-primary.md) |
| 2,000 from 0, and 40 with cells | With that fix | All pass |
| 20,000 from 6,100,000 | `b463f77b` | **7 fail,** see below |
| 10,000 from 6,200,000 | `9b73eea7` with the fixes of the first four | All pass |
| 6,000 from 6,300,000, 2,000 from 0, and 300 with cells | The cores of `ddf43459` | All pass |
| 6,000 from 6,400,000 | `a6915f1f` | All pass |
| 6,000 from 6,500,000 | `51a3a68e` | Stopped after 270 s, without a failure until then |
| 100,000 from 7,000,000 | `726ee916` | **1 fails:** [a late recovery](#one-locked-replica-among-five-voters). Trust outlasted an acknowledgement by at most 2,199 ms. |

No seed violated P1 to P4. All failures were of the recovery:

| Seed | Cause |
|---|---|
| 6,101,301 | The simulation's own: a move was pruned before its acknowledgement, so the operator never reconfigured the robot. It now reads the robot's site. |
| 6,109,358 and 6,118,458 | [A false refusal hid a gateway for good](bugs/refusal-hides-gateway-for-good.md) |
| 6,106,034 | [A false public key was never replaced](bugs/false-public-key-is-never-replaced.md) |
| 6,111,779 | [A withheld epoch change waited 20 s](bugs/withheld-epoch-change-waits-20-s.md) |
| 6,112,830 and 6,112,834 | Not traced. They pass with the fixes for 6,101,301 and 6,109,358, and have their symptoms. |

Most of these need a gateway that lies and then recovers, or an overload beside a liar. The fault scenarios have neither.

A seed costs 0.30 to 0.38 s of a core on a machine with twice as many tasks as cores, without link-time optimization. So 100,000 take 500 to 630 core-minutes.
The profile is flat: copying takes 8%, the allocator 12%, the generation of FN-DSA keys about 12%, and no other function over 4%. `mimalloc` gained nothing:
20 seeds took 6.0 to 6.3 s with it and 6.0 s without, in three simultaneous pairs. So nothing was optimized.

### One locked replica among five voters

Seed 7,065,622 of `726ee916` committed no block for 20 s. It violated no promise of safety. Two replicas had lost their disks, so a block needed all five others. One of those
had locked a value in round 0 that no other had, and voted nil for every later one. In round 4 it proposed its value, but two restarted replicas had already voted nil.
Its next turn was round 11, and round 10 began 17 s after the repairs, because the timeouts grow. Round 11 would probably commit, which we did not run.
This is not fixed, and has no test but that seed.

## Formal model

| Rule | Before | Now |
|---|---|---|
| R15, end times; R12, notices before the block; R14, moves; R7, backward steps | Modelled | Unchanged |
| R5, batches, guards and pruning | Missing | `order.rs`, 6 mutants |
| R8 beside a blocked disk | Only as a lagging replica, which covers P3 | `deadline.rs`, 3 mutants |
| R10 for grant tables | Missing | `carry_over.rs`, 3 more mutants |
| R11, delegated keys and previews | Missing | `closing.rs`, 3 mutants |
| R12, the demand for a proof | Missing | `proof_demand.rs`, 6 mutants |
| R13 and R16 | Missing | `key_limit.rs`, 6 mutants |
| R14, reconciliation | Missing | `reconciliation.rs`, 9 mutants |

All 17 configurations are safe, in 2,665,452 states, and all 91 mutants are caught.

Two of the new models contradicted the code:

- **Reconciliation read each other cell once.** If the robot moves between two other cells meanwhile, both can show it as incoming. The client then sees no owner, and the
  robot becomes active in two cells. The model is safe if the client reads until two readings agree, as a revocation does.
- **[A second notice lifted the demand for a proof](bugs/third-notice-revives-trust.md).** Every test had two gateways.

`closing.rs` is little more than a count of signatures. Putting previews into the replicas' model would have given a false counterexample, because that model
replaces a replica, and only a rotation has a preview.

## Decoders that are new since `93a7c78`

| Input | Target |
|---|---|
| Syncs, proof sets, deliveries, lease updates, multicast, grant and zone tables, previews | `datagrams`, and inside a session `gateway` and `robot` |
| Forwarding between gateways | `gateway`, and now `datagrams` |
| Feeds, client requests and responses, block times, status and contact queries, proposal and removal files | `frames`, `replica` |
| Itineraries and certificates of moves | `join` |
| Archives | `archive` |
| VDA 5050 and MassRobotics messages | `vehicle` |
| The proxy's topics and heartbeats | `proxy`, new |
| `zoneSet` files and encoded maps | `site-map`, new |
| Contact logs of both formats, and segments | `contacts`, new. It also compares a segment's answer with its log's. |
| The agent's socket | `agent`, new. `text` parsed these lines, but had no sample of one, and never reached the matcher. |
| A robot's response to a door | `holder`, new |
| Imports, end times, cursors | `text`, now also with a date order and a time zone |
| Cell configuration and vehicle types | `text`, which had no sample of either |
| The console's API | `console` |

These have no target: the markers of unfinished moves and the intent of a saved change, which only the client writes and derived code reads; the numeric
parsers of command-line options; and the proxy's `Authorization` header, which is two library calls.

Each of the 21 targets ran for 400 s under libFuzzer, at about `b463f77b`, on a shared core:

| Inputs | Targets |
|---|---|
| 1.2 to 1.7 million | `agent`, `datagrams`, `frames`, `proposal`, `proxy`, `site-map`, `vehicle` |
| 0.4 to 1 million | `contacts`, `holder`, `join`, `registry` |
| 27,000 to 81,000 | `archive`, `console`, `gateway`, `robot`, `segment`, `text`, `vote-log` |
| 2,890 and 356, which says little | `replica`, `transfer` |

Only `flow-control` failed, and its property was wrong. It expected an answer at once for a chunk that the input had already requested until
[the budget for repeated content](bugs/peer-rereads-whole-log.md) was spent. Its last request is now for a new chunk.
It then passed 361,610 inputs, that one included. `datagrams`, `frames`, `gateway` and `robot` also ran for another 240 s, with the cores of `ddf43459`.

## Mutants of the code

Two of the 58 had stopped matching the source, so CI now checks that each applies. 32 are new. Of the first run's 88, four survived:

| Mutant | Why | Now |
|---|---|---|
| `vote-before-staged-block` | The copy of the vote log added a second wait, which masked it. | It removes both waits. The order of tasks has its own mutant and test. |
| `demand-extends-proof` | No test had a notice in a proof's last 150 ms. | New test |
| `key-reads-every-site` | The tests of a limited key's log had only robot entries. | New test |
| `closing-under-delegated-key` | Signer and verifier changed together. | A test verifies a closing with the root key alone. |

Those five are caught at `3d748275`, and the other 84 were at `0d5783af`. `no-demand-without-contact` came last, with its own test.
