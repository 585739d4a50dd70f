# A longer backup enrols a robot that the new cluster has retired

- **Status:** obsolete with the [exact restore](../exact-restore.md)
- **Found by:** a model that wrote none of the code.
- **Promise:** a delayed enrolment cannot undo an acknowledged removal (R5). The restore of a longer backup names a robot with another
  status, and leaves it unchanged (`docs/backups.md`).
- **Symptom:** a recovered cluster retired two stolen robots and released their IDs. The restore of a longer backup enrolled both again.
  `amr-2` had a newer key in that backup, so with `--assume-no-later-revocations` it became active, and was not named. The entry of `amr-1`
  was rejected for its retired key, so the restore exited with 3.
- **Cause:** `RestorePlan::add_robot` in `crates/operator/client/src/inventory/restore/plan.rs` treats every unenrolled ID as new, also
  one whose version shows a release. `add_robot_omissions` skips such IDs.
- **Runs:** 3 of 3 with the trigger, and 0 of 2 with `--control` (the IDs are not released).
- **Test:** `testing/system/test_restore.py` and `crates/operator/client/tests/client/restore.rs`.
- **Fix:** a restore gives a key only to an unknown ID, or to a blocked one that was never released. It also skips a used key and a
  retired site, and names each robot that it skips.
- **Cost:** see `restore-by-other-key-repeats-removals.md`.
