# The contact list does not say that the suspect's own reports are missing

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** a robot is listed if the suspect named it, and the answer says whose reports do not cover the whole period.
- **Symptom:** the suspect names a neighbour that does not sense it, and its agent is killed before the next report, as when someone switches
  the suspect off. 45 s later, `robot explain --since --until` gives no contact, no `uncovered_robots` and no warning. A clean restart of the
  agent loses the unreported contacts too. The same query for the neighbour does warn of the gap.
- **Cause:** `list_witnesses` in `crates/server/gateway/src/contact_history.rs` removes the subject from the robots whose coverage it returns,
  so `create_exposure` in `crates/operator/client/src/exposure.rs` never examines the subject's gaps or truncated reports.
- **Fix:** gateways return the subject's own record. If it does not cover the period, or an older gateway omits it, the
  subject is in `uncovered_robots` and has its own warning. A second model found the same bug as
  `exposure-hides-gap-of-suspect`.
- **Cost:** one more record in each answer. The warning is always shown until a site's gateways are upgraded.
- **Runs:** 2 of 2 with the trigger, 0 of 1 with `--control`.
- **Script:** `testing/system/test_contact_coverage.py`.
