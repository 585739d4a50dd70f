# A list of contacts hides gaps before a restored enrolment

- **Status:** obsolete with the [exact restore](../exact-restore.md)
- **Found by:** a model that wrote none of the code, as a lead.
- **Promise:** The answer says what it does not cover (`docs/exposure.md`).
- **Symptom:** An ID was blocked before the period, and a restore enrolled it in `south` during it. Its list of contacts did not name a
  robot in `north` whose reports had a gap, although it did after an ordinary enrolment.
- **Cause:** `find_exposure` did not count `enrol_revoked` as an entry into a site, so the robot seemed to be there throughout the period.
- **Fix:** It counts that action.
- **Cost:** None in speed or format.
- **Runs:** 1 of 1, and 0 of 1 with `--control` (no block).
- **Test:** `testing/system/test_restore.py` and `crates/operator/client/tests/client/restore.rs`.
