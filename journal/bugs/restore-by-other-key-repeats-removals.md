# A second restore by another administrator retires an active robot

- **Found by:** a model that wrote none of the code.
- **Promise:** a longer backup applies its further removals. For a robot with another status or key, the restore "names the robot, and
  leaves it unchanged" (`docs/backups.md`). Only the runbook's interrupted restore asks for the same key; that page and the repeated restore
  of `CHANGELOG.md` do not.
- **Symptom:** after a restore, the revoked `amr-1` was reinstated, and the retired ID `amr-2` was released and enrolled with a new key.
  Another administrator applied a longer backup, which only added a revocation of `amr-3`. The command exited with 0, revoked `amr-1`
  and retired the new `amr-2`, whose key can never be used again. It named neither robot.
- **Cause:** `restore_removals` in `crates/operator/client/src/inventory/restore.rs` submits `Block` and `Retire` for every removal without
  reading the robot. Only an equal digest prevents a repetition, and the digest covers the author's key. The plan compares the robots afterwards,
  when they equal the backup's again.
- **Runs:** 3 of 3 with the trigger, and 0 of 2 with `--control` (one key makes both restores).
- **Test:** `testing/regressions/recovery/restore-by-other-key-repeats-removals.py`.
- **Status:** open
