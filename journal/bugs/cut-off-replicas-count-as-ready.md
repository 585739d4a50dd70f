# Replicas without peers counted as ready

- **Status:** fixed

**Found by** a model that wrote none of the code.

**Symptom.** With three replicas cut off from all peers, `status` showed seven ready and a margin of two, while no revocation could commit.

**Cause.** Nothing that readiness depended on lapsed without peers, and the margin was only a count.

**Fix.** A ready replica has four connected peers, and is at most 3 s behind three of them. `status` shows one with fewer peers as `disconnected`. It derives that,
the quorum and the margin from the links that replicas of every release report. The margin holds for any choice of failing replicas, so one lost link costs one.
`QleaseQuorumLost` and `QleaseNoFaultMargin` leave out replicas with too few peers.

Two guards had the same fault. `replace-replica` now needs five other ready replicas that reach each other. `rotate-keys` had no guard, so with three
attestation keys missing it began an epoch that could never close. It now needs five attesting replicas, also in `decision submit`.

**Cost.** With three replicas down, the other four no longer count as ready. They sign as before.

**Tests.** `testing/system/test_replica_links.py` and `testing/system/test_replica_keys.py`, `lost_links_reduce_the_ready_count_and_the_fault_margin` in the client, and
`replica_that_stays_behind_its_peers_is_recovering` in the simulation.
