# A cluster that lacks an old audit entry can never replace a replica

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** the data directories of 0.3.0 stay valid in an upgrade (`CHANGELOG.md`), and a replica with suspect keys can be
  replaced (`docs/deployment.md`).
- **Symptom:** a cluster of 0.3.0 had lost part of its audit log through [disk replacements](rolling-disk-replacement-loses-audit-log.md),
  and showed seven ready replicas. No upgraded replica became ready, so the upgrade's wait never ends. After all were upgraded anyway,
  revocations committed, but `status` showed 0 of 7 ready for good, and no downgrade was possible. `cluster replace-replica` refused, with the false
  cause that it "would stop the cluster". The runbook's remedy is to wait.
- **Cause:** `is_recovering` in `crates/server/replica/src/ledger/mod.rs` holds until the log is complete, also if no peer has the
  entry. `check_epoch_change` in `crates/qlease/src/commands/client/cluster.rs` needs five ready replicas and has no override.
- **Fix:** if a quorum attests and every replica that answers reports that it still fetches data, `status` names the gap and its remedy,
  and the guard accepts five other connected, attesting replicas. While any replica reports a complete log, five must be ready as before.
  It is not enough that the replaced replica is not ready: the others may be about to repair their logs. The upgrade's first step says
  what a failed backup means.
- **Cost:** in such a cluster a new replica may fetch only the entries before the gap, so keep the old data directory. A faulty replica
  that claims to be ready blocks the replacement until it is stopped.
- **Runs:** 1 of 1 with the upgrade. The script damages one entry on all replicas instead: 3 of 3, and 0 of 3 with `--control` (one
  intact copy).
- **Test:** `testing/system/test_replica_disks.py`.
  It also starts the new replica, and needs its vote. A test in `health.rs` covers the cases that must still be refused.
