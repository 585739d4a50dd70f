# A second restore by another administrator retires an active robot

- **Status:** obsolete with the [exact restore](../exact-restore.md)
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
- **Test:** `testing/system/test_restore.py` and `crates/operator/client/tests/client/restore.rs`.
- **Fix:** a restore reads the new cluster's audit log (`restore/history.rs`), and one planner decides every removal
  (`restore/removal_plan.rs`). Each removal applies at most once. It is recognized by its request ID, or by the log sequence in the reason
  of a restore's enrolments, or of one closing decision where the cluster already had robots. Neither depends on the author, who must be an administrator, and 0.3.0 wrote the same IDs and enrolments. A robot loses its key if and only if the backup
  retired that key. The second decision for each retirement, which existed for its digest, is gone. A shorter backup after a longer one is refused.
- **Rejected:** changing no robot that an operator has changed. The runbook's reinstatement changes every robot, so a longer backup would apply no revocation.
- **Cost:** a restore reads the whole audit log once, keeps a summary of each robot, and fails before any change if an entry is unavailable.
  It lists the cluster's robots three times instead of once. The closing decision retires a key that is already retired, or the hash zero.
- **Limit:** a removal has no expected version. If an ID gets a new robot while a restore is sending its decisions, that restore can still remove it.
- **Property test:** `a_later_restore_applies_only_new_removals_and_keeps_all_other_decisions`.
