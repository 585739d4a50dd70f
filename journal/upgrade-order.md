# The order of an upgrade

Commit 4a2836b told operators to upgrade replicas first. Two later changes reverse that: an old client cannot read the
audit log once rules version 2 is active, and an old agent is known to only one gateway, which forgets its address on a restart.

## Runs

All start from commit 4a2836b, on one shared machine. `testing/agents/run direct` carries out the changelog's procedure, with
decisions during every server restart. It does not count a robot for 2.5 s after its own agent restarts.

| Order | New commit | Agents | Worst phase, degraded | Lapsed leases | Decisions applied once | Trust after a revocation |
|---|---|--:|--:|--:|--:|--:|
| Clients, agents, replicas, gateways | A build before 251384f | 30 | 0% | 0 | 48 of 48 | 1,976 ms |
| The same | db39357 | 60 | 0% | 0 | 58 of 58 | 2,012 ms |
| Clients, replicas, gateways, agents | 251384f | 30 | 10.3%, at the gateways | 0 | 58 of 58 | 1,997 ms |

In each, the old backup verified, and the new client made a backup of both the old and the upgraded cluster.

`testing/upgrade/run` passed at both commits, with both ways to activate the rules: 116 decisions of old and new clients, none failed.

The playbook of 251384f adopted eight containers that were installed by hand from the old package and manual, with an
approval threshold of 2. One old and one new agent, without neighbours, had no slowdown through it and `gateway-key require`.
A second run changed nothing.

## Programs of the old release

These ran unchanged against a cluster and agents of 251384f.

| Programs | Libraries | Result |
|---|---|---|
| `test_bindings.py`, with both Python examples, the C example and the C API test | New wheel, header and library | 9 of 9 tests pass |
| The C example and API test | Old header, new library | Pass |
| The same | Old header and library | Pass |

## What was wrong

Both releases had the version 0.1.0, so a package manager could not order them. The new one is 0.2.0.

## From 0.2 to 0.3 through the playbook

Agents of 0.2 and 0.3 distrust each other, so the order became replicas, one gateway, all agents, the other gateways. CI checks that
order with one build only. `testing/upgrade/run-playbook` checks it with the packages of 5bb1a37 and be7880b, on 20 systemd containers
of one loaded machine. The old playbook creates the fleet, and 12 robots meet a new neighbour every second.

| Seconds from the start | Event |
|--:|---|
| 17 to 71 | The seven replicas restart, about 9 s apart. |
| 84 | The first gateway restarts. |
| 109 | The 12 agents restart within 20 ms. Robots are slowed in four samples, the last after 0.36 s. |
| 117 | The second gateway restarts. |

No other of the 1,185 samples had a slowed robot. All 164 decisions were acknowledged and kept, rules version 3 became active, and the
old backup verified. The playbook needed no fix. It schedules the restart on the robots' wall clocks, so their skew adds to the slowdown.

As a control, a playbook that upgrades both gateways before the agents failed the check: robots were slowed in 179 of 930 samples.

## Programs of 0.2

These ran unchanged against agents of be7880b: the 11 tests of `test_bindings.py` and `test_lift.py` of 5bb1a37, with its C and Python
examples; a socket client that calls each documented method; and its `embedded_robot.rs`, compiled against the new crates. All passed
with the new libraries, and again with the old C library and wheel.

The Rust core's API differs in two ways that can stop a program from compiling.

- `Event::LeaseWithdrawn` breaks an exhaustive `match`. It stays: without it, a program that waits for events would keep full speed
  until its cached deadline, about 2.5 s after the robot has learnt of its revocation.
- The types and errors of the direct peer protocol are gone. No user document named them, and restoring them would add code that
  nothing runs. The changelog had listed only one of them; a comparison of all public items found the rest.

## The final build

All of this ran once more from 5bb1a37 to the release build of 1aba166, at a load average of about 150.

| Check | Result |
|---|---|
| `run-playbook` | 150 decisions kept. Robots were slowed only in four samples, up to 0.30 s after the agents' restart. |
| `run`, with both ways to activate the rules | 668 decisions of old and new clients, none failed |
| `upgrade_site.py`, with both orders of the gateways | Slowed for 0.44 and 0.26 s at the agents' restart, and at no other step |
| Programs of 0.2, with old and with new libraries | 13 of 13 tests pass with each |

## Not tested

Separate machines, a lossy radio during the upgrade, several sites with old agents, and an upgrade from 6a42b68.

## From 0.4.0

The limit on a site's slowdown had become 60 s without a measurement. The script that should have measured it no longer ran: it gave old gateways a
new setting, and reinstated a robot while the new client could only remove trust. Once repaired, it showed a worse problem. The feed protocol had changed,
so old gateways lost their quorum at the third upgraded replica.

| Order, with 40 real agents | Robots without a lease |
|---|---|
| Replicas one at a time, then each site | 64% of the replicas' phase on three seeds, and until the site's restart. That restart took 0.6 to 1.0 s. |
| **One replica, then everything else at one instant** | 1.6 s at the restart, and never otherwise. The playbook, from the real packages on 20 containers, slowed 12 robots for 1.8 s and kept all 152 decisions. |

Old gateways need five old replicas and new ones five new replicas, so no rolling order exists without a second feed version. The first replica shows that the
new package can open a data directory, and leaves the gateways one spare. The cost is that all sites of a cluster slow down at the same time, and that a site which is left out
stays slow. The limit is 5 s again, and the phases before and after the restart allow no lapsed lease.
