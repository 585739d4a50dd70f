# A restore leaves a retired key active under another ID

- **Found by** a model that wrote none of the code.
- **Promise:** keys that the backup had removed stay unusable after a restore (`docs/runbook.md`).
- **Symptom:** the backup retired `amr-1`. Before the restore, the same key was enrolled in the new cluster as `amr-1b`.
  The restore exited with 0 and no warning about it, and `amr-1b` stayed active and got a lease. Under its old ID, the
  key loses its trust.
- **Cause:** `plan_enrolment_restore` in `crates/operator/client/src/inventory/restore.rs` compares only the backup's
  IDs with the retired keys. `RetireRobotKeys` does nothing for a key that is in use
  (`crates/protocol/registry/src/block.rs`).
- **Proposed fix:** list all robots of the new cluster, and revoke each one whose key the backup retired, or has under a
  revoked ID.
- **Runs:** 2 of 2 with the trigger, and 0 of 1 with `--control` (the key is enrolled under its old ID).
- **Test:** `testing/regressions/recovery/restore-trusts-retired-key-under-other-id.py`.
- Status: open
