# A reinstatement trusts a key that the restored backup retired

- **Status:** obsolete with the [exact restore](../exact-restore.md)
- **Found by:** a model that wrote none of the code.
- **Promise:** keys that the backup had removed stay unusable (`docs/runbook.md`), and a retired key can never be used again.
- **Symptom:** a longer backup had replaced the stolen key of `amr-1`. Its restore revoked `amr-1`, and also `amr-2`, which the new
  cluster had admitted to another zone. Both got the same warning and the same decision. `robot reinstate --revoked-by` for that
  decision exited with 0, and the stolen key got a lease.
- **Cause:** `RestorePlan::create` in `crates/operator/client/src/inventory/restore/plan.rs` only revokes the holder of a retired key.
  `RetireRobotKeys` does nothing for a key that is in use, so any reinstatement trusts it again.
- **Runs:** 3 of 3 with the trigger, and 0 of 2 with `--control` (only the longer backup is restored).
- **Test:** `testing/system/test_restore.py` and `crates/operator/client/tests/client/restore.rs`.
- **Fix:** the holder of a retired key loses it. The restore revokes the robot and gives it the backup's current key for that ID, or retires it
  if there is none. The property tests require that no robot has a retired key afterwards.
- **Cost:** an ID that is retired in this way needs `robot release` before it gets a new key.
