# Moving the robots by export and import makes retired keys usable

- **Status:** fixed; upgrades start from 0.4.0, and a lost audit entry no longer needs an export
- **Found by:** a model that wrote none of the code.
- **Promise:** "A retired robot's key can never be used again" (`docs/cli.md`). After a lost audit entry, the runbook, `qlease status` and
  step 1 of the upgrade say to export the robots and import them into a new cluster. None says what that drops.
- **Symptom:** after that procedure, the key of a robot that was retired as stolen was enrolled under another ID, with exit code 0.
  A cluster that was restored from a backup refuses it.
- **Cause:** `write_inventory_csv` in `crates/operator/client/src/inventory/csv_writer.rs` writes only current keys, and a retired robot
  has none. Only a restore submits `RetireRobotKeys`.
- **Runs:** 2 of 2 with the trigger, and 0 of 2 with `--control` (a restore).
- **Test:** `testing/system/test_recovery.py`.
- **Fix:** the new query `UsedRobotKeys` reads the keys from the state, so it needs no audit log. A full export adds a row without an ID for
  each key that no robot holds. An import retires them before it enrols a robot, and refuses a key that a robot of the cluster holds.
  `--ids-from` skips these rows.
- **Left:** replicas of 0.3.0 cannot answer the query, so their export only warns
  (`export_knows_the_retired_keys_before_rules_version_4`, expected to fail). An export with a selection has no retired keys, because the
  state does not record whose they were.
- **Cost:** a full export reads 32 more bytes for each key, and a replica scans all keys for each page of 32,768. Other programs that read an
  export see rows without an ID, and 0.3.0 refuses to import them.
