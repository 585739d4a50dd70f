# A repeated restore lists a retirement that an operator has decided

- **Status:** obsolete with the [exact restore](../exact-restore.md)
- **Found by:** a model that wrote none of the code.
- **Promise:** A reinstatement [ends the listing](label-hides-skipped-retirement.md) of a skipped retirement.
- **Symptom:** A backup had retired a robot and reused its ID. The restore skipped that retirement, and an operator reinstated the robot.
  A still longer backup revoked the ID's successor. Its restore revoked the robot and exited with 0. A repetition exited with 3, and asked
  again to retire or reinstate the robot. No trust was added.
- **Cause:** In `crates/operator/client/src/inventory/restore/history.rs`, any change by a restore sets `is_unreviewed`, and not only one
  that skips a retirement.
- **Runs:** 3 of 3, and 0 of 1 with `--control` (no revocation of the successor).
- **Fix:** A reinstatement records which removals were restored before it. Only a retirement after those is listed. That also covers
  a retirement in force, when a later backup revokes the robot's key under another ID.
- **Cost:** None in speed or format.
- **Test:** `testing/system/test_restore.py` and `crates/operator/client/tests/client/restore.rs`.
