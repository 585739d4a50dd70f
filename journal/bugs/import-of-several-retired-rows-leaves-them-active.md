# Several retired rows with keys were imported as active robots

- **Status:** fixed
- **Found by:** a model that read the import while fixing another bug.
- **Symptom:** With two rows of status `retired` and a `key_hash`, both enrolments applied and both retirements were
  rejected.
- **Cause:** The import planned `Enrol` and then `Retire`, but a decision that retires several robots retires no active one.
- **Fix:** The import revokes such a robot between the two entries.
- **Cost:** One more entry for each such row.
- **Test:** `several_retired_rows_with_keys_leave_no_robot_active` in `crates/operator/client/tests/client/import.rs`.
