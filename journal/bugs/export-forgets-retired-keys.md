# Moving the robots by export and import makes retired keys usable

- **Found by:** a model that wrote none of the code.
- **Promise:** "A retired robot's key can never be used again" (`docs/cli.md`). After a lost audit entry, the runbook, `qlease status` and
  step 1 of the upgrade say to export the robots and import them into a new cluster. None says what that drops.
- **Symptom:** after that procedure, the key of a robot that was retired as stolen was enrolled under another ID, with exit code 0.
  A cluster that was restored from a backup refuses it.
- **Cause:** `write_inventory_csv` in `crates/operator/client/src/inventory/csv_writer.rs` writes only current keys, and a retired robot
  has none. Only a restore submits `RetireRobotKeys`.
- **Runs:** 2 of 2 with the trigger, and 0 of 2 with `--control` (a restore).
- **Test:** `testing/regressions/recovery/export-forgets-retired-keys.py`.
- **Status:** open, and no fix was tried. No query returns the retired keys, and the audit log is incomplete in this procedure.
  A fix needs a paged query, a form for those keys in the CSV file, and an import that submits `RetireRobotKeys`.
