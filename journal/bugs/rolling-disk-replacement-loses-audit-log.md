# Replacing disks one at a time destroyed the audit log

- **Status:** fixed

**Found by** a model that wrote none of the code.

**Symptom.** An operator emptied each data directory as soon as all seven replicas were ready. On slow links no replica had finished
fetching the audit log before the next copy went. At the end, `audit export` and `backup create` failed for good.

**Cause.** Readiness meant only that the replica attests, which it does from the state snapshot on.

**Fix.** A replica is recovering until its audit log is verified. That reaches `/readyz`, the new gauge `qlease_replica_ready`, the alert
`QleaseReplicaDown`, `status`, the console, the playbooks and `replace-replica`. The status message has no new field, because clients of
every release decode it strictly: `is_recovering` without an `attestation_stop_reason` now means "attests, but lacks data". `has_quorum`
still counts such replicas, so the recovery playbook does not take a working cluster for a lost one.

**Cost.** After an empty disk, a replica is ready only after the download and one pass over the log at up to 64 MB/s. It attests as early as before.
A replica of the previous release reports its audit log only in `qlease_replica_audit_log_complete`.

**Tests.** `testing/system/test_replica_links.py`, and `replica_attests_but_is_recovering_until_it_has_the_audit_log` in the simulation.
