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

## Not tested

Separate machines, a lossy radio during the upgrade, the old wheel against a new agent, and an upgrade from 6a42b68.
