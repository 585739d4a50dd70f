# A list of contacts does not say that the suspect's own reports have a gap

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** a robot is listed if the suspect named it, and the answer says whose reports do not cover the whole
  period (`docs/exposure.md`).
- **Symptom:** the suspect named a neighbour, and its agent was killed before its next report. `robot explain
  --contacts` then gave no contact, no uncovered robot and no warning. A restart or power-off of the suspect loses up to
  30 s of contacts in this way.
- **Cause:** `list_witnesses` in `crates/server/gateway/src/contact_history.rs` leaves out the subject, and
  `index_reports` ignores its coverage and truncation. So `create_exposure` in `crates/operator/client/src/exposure.rs`
  cannot check it.
- **Fix:** that of `contacts-hide-gap-in-suspect-reports`, which is the same bug.
- **Cost:** see there.
- **Runs:** 2 of 2 with the trigger, and 0 of 1 with `--control` (the agent keeps running).
- **Test:** `testing/system/test_contact_lists.py`.
