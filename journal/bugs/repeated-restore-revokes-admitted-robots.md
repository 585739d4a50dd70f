# The upgrade's repeated restore revokes working robots and opens a retired site

- **Status:** obsolete with the [exact restore](../exact-restore.md)
- **Found by:** a model that wrote none of the code.
- **Promise:** the upgrade keeps a running fleet's decisions. One of its steps is "If you recovered with 0.3.0, repeat
  `backup restore` after step 3", only to retire replica keys (`CHANGELOG.md`).
- **Symptom:** after a recovery, one robot was admitted to a zone, another was moved, and its former site was retired. The same restore
  then exited with 0, revoked both robots and opened the site again. Its question is only "Restore 2 sites and 2 robots?". It names the robots
  after the confirmation, counts them as "already known", and does not mention the site.
- **Cause:** `RestorePlan::create` in `crates/operator/client/src/inventory/restore/plan.rs` revokes every robot whose grant exceeds
  the backup's, and `restore_sites_and_access_keys` opens every site. `docs/backups.md` documents the revocation for a longer backup,
  whose differences may be newer. It also applies to a backup that this cluster has already restored in full.
- **Also:** a reinstated robot is revoked again if its revocation's reason and the restore's suffix exceed 1,024 bytes, because
  `create_removal_decision` truncates differently from 0.3.0, which gives another digest.
- **Runs:** 3 of 3 with the trigger, and 0 of 2 with `--control` (no change between the restores). One recovery with 0.3.0, followed by the
  upgrade, also revoked the admitted robots.
- **Test:** `testing/system/test_restore.py` and `crates/operator/client/tests/client/restore.rs`.
- **Fix:** the replay records the log sequence of each move and zone removal. A restore revokes a robot only for one that no earlier restore
  covered. It does not open a site that an operator retired, or retire one that an operator has changed, and names such sites.
- **Cost:** see `restore-by-other-key-repeats-removals.md`.
