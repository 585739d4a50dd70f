# A longer backup repeats a removal that it has lifted from another robot

- **Status:** obsolete with the [exact restore](../exact-restore.md)
- **Found by:** a model that wrote none of the code.
- **Promise:** a longer backup applies its further removals. For a robot with another status or key, the restore "names the robot, and
  leaves it unchanged" (`docs/backups.md`).
- **Symptom:** one decision had revoked `amr-1` and `amr-2`, and one had retired `amr-3` and `amr-4`. After a restore, `amr-1` was reinstated,
  and `amr-3` was released and enrolled with a new key. The same administrator applied a longer backup, in which `amr-2` was reinstated and
  `amr-4` released. The command exited with 0, revoked `amr-1` and retired the new `amr-3`, whose key can never be used again. It named neither.
- **Cause:** as in [restore-by-other-key-repeats-removals](restore-by-other-key-repeats-removals.md), only an equal digest keeps
  `restore_removals` from repeating a removal. The digest covers the robots for which the removal is still in force, and those differ.
- **Runs:** 2 of 2 with the trigger, and 0 of 2 with `--control` (the longer backup lifts nothing).
- **Test:** `testing/system/test_restore.py` and `crates/operator/client/tests/client/restore.rs`.
- **Fix and cost:** those of `restore-by-other-key-repeats-removals.md`. A restore decides for each robot whether a removal is new.
