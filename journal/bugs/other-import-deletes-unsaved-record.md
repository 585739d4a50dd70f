# Importing another file with the same name deletes the record of an unsaved revocation

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** After an unacknowledged `import --update` that is not saved, `decision resend` [exits with 3](../../docs/cli.md#changes-that-are-not-acknowledged).
- **Symptom:** `robot import fleet.csv --update` with a revoked row exited with 5. An import of another directory's `fleet.csv`, with another robot, succeeded.
  `decision resend` then exited with 0 without a warning, and the first robot stayed active. A new export to the same file has the same effect.
- **Cause:** `import_robots` in `crates/qlease/src/commands/client/robot/import.rs` identifies [the record](import-does-not-save-revocation.md) by the path as typed,
  and not by the file's content.
- **Runs:** 3 of 3, and 0 of 1 with `--control` (another file name).
- **Fix:** The record is keyed by the file's content.
- **Cost:** After the import of an edited file, a resend exits with 3 once.
- **Test:** `testing/system/test_saved_decisions.py`.
