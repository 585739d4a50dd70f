# A recovered cluster accepts the key of a replaced replica again

- **Found by** a model that wrote none of the code.
- **Promise:** keys that the backup had removed stay unusable after a restore (`docs/runbook.md`), and a replaced replica's key is
  never accepted again (`docs/protocol/replica.md`).
- **Symptom:** replica 6 was replaced, and the cluster was later recovered from a backup. In the new cluster,
  `cluster replace-replica` with the replaced `replica.pub` was acknowledged. The old cluster refuses that file.
- **Cause:** `check_restore` in `crates/operator/client/src/inventory/restore/configuration.rs` compares only the new cluster's
  current replicas with the replaced keys. No decision copies those keys, as `RetireAccessKeys` does for operators and gateways.
  `crates/operator/client/tests/client/restore.rs` lists `retired_replica_keys` among the fields that are not restored.
- **Proposed fix:** under rules version 4, let the restore add the backup's replaced identity keys to `retired_replica_keys`.
- **Runs:** 2 of 2 with the trigger, and 0 of 2 with `--control` (no recovery).
- **Test:** `testing/regressions/recovery/recovery-forgets-replaced-replica-key.py`.
- Status: open
