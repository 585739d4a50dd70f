# With a gateway of 0.3.0, every contact list warns of a gap in the suspect's reports

- **Status:** obsolete, because upgrades start from 0.4.0
- **Found by:** a model that wrote none of the code.
- **Promise:** the answer says whose reports do not cover the whole period (`docs/exposure.md`).
- **Symptom:** the suspect's agent ran throughout, and its report supplied the only contact. `robot explain --contacts` still
  lists the suspect in `uncovered_robots`, and warns that its reports do not cover the period. This lasts from the upgrade
  of the command line until that of the gateways.
- **Cause:** a gateway of 0.3.0 omits the subject's record, and `create_exposure` in `crates/operator/client/src/exposure.rs`
  takes a missing record for one without coverage.
- **Fix:** none; an old gateway does not tell the coverage, so the warning is the safe answer. Step 4 of the upgrade
  procedure mentions it.
- **Runs:** 2 of 2 with a gateway of 0.3.0, and 0 of 1 with a new one.
