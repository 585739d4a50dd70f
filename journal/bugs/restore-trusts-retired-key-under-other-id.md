# A restore leaves a retired key active under another ID

- **Status:** obsolete with the [exact restore](../exact-restore.md)
- **Found by** a model that wrote none of the code.
- **Promise:** keys that the backup had removed stay unusable after a restore (`docs/runbook.md`).
- **Symptom:** the backup retired `amr-1` and replaced the key of `amr-2`. Before the restore, both old keys were enrolled in
  the new cluster as `amr-1b` and `amr-2b`. The first restore exited with 3 and named only `amr-1`. Its repetition exited with 0
  and no warning, and both robots stayed active. `amr-1b` got a lease. Under their old IDs, the keys lose their trust.
- **Cause:** `plan_enrolment_restore` in `crates/operator/client/src/inventory/restore.rs` compares only the backup's
  IDs with the retired keys. `RetireRobotKeys` does nothing for a key that is in use
  (`crates/protocol/registry/src/block.rs`). The first failure is no check: `restore_last_enrolments` enrols `amr-1` with its
  last key, which is rejected. The same decision retires `amr-1`, so the repetition skips it.
- **Fix:** the plan starts from all robots of the new cluster, and revokes each one whose key the backup retired, or has under
  another, revoked ID. That ID stays blocked without a key. `restore_last_enrolments` continues after `RobotKeyInUse`, which also
  ended the repetition of a restore that release 0.3 began.
  The holder of a retired key now also loses it: see `reinstatement-trusts-key-that-backup-retired.md`.
- **Cost:** a restore reads all robots of the new cluster, instead of the backup's IDs.
- **Runs:** 2 of 2 with the trigger, and 0 of 1 with `--control` (the keys are enrolled under their old IDs).
- **Test:** `testing/system/test_restore.py` and `crates/operator/client/tests/client/restore.rs`.
