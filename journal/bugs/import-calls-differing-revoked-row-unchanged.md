# An import called a differing row of a revoked robot unchanged

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** `robot import --update` counted a revoked robot with a new `key_hash` as unchanged, and kept the old key.
- **Cause:** For a robot that is not active, only the status was compared.
- **Fix:** Its enrolment is compared as an active robot's is. `--update` applies site, zones and labels, and rejects another
  key. Without it, the row is reported and skipped, as is a row with a key for a blocked ID.
- **Cost:** With `--update`, another key for a revoked robot now fails the import.
- **Test:** `testing/system/test_selection.py`;
  `crates/operator/client/tests/client/import.rs`.
