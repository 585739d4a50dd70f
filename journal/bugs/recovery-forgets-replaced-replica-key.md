# A recovered cluster accepts the key of a replaced replica again

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** keys that the backup had removed stay unusable after a restore (`docs/runbook.md`), and a replaced replica's key is
  never accepted again (`docs/protocol/replica.md`).
- **Symptom:** replica 6 was replaced, and the cluster was later recovered from a backup. In the new cluster,
  `cluster replace-replica` with the replaced `replica.pub` was acknowledged. The old cluster refuses that file.
- **Cause:** `check_restore` in `crates/operator/client/src/inventory/restore/configuration.rs` compares only the new cluster's
  current replicas with the replaced keys. No decision copies those keys, as `RetireAccessKeys` does for operators and gateways.
  `crates/operator/client/tests/client/restore.rs` lists `retired_replica_keys` among the fields that are not restored.
- **Fix:** the restore submits the new command `RetireReplicaKeys` with the identity keys that the backup's log replaced, and the
  keys that its state lists as retired. So they also survive a second recovery. A cluster before rules version 4 cannot record
  them; the restore completes there, and says that it must be repeated after the upgrade.
- **Cost:** a new command in rules version 4, and the audit action `retire_replica_keys`.
- **Runs:** 2 of 2 with the trigger, and 0 of 2 with `--control` (no recovery).
- **Test:** `testing/system/test_recovery.py`, and
  `a_restore_of_any_history_reproduces_the_whole_state_or_is_refused` in `crates/operator/client/tests/client/restore.rs`.
