# The contact list does not say that a revoked robot's reports are missing

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** `robot explain --contacts` lists each robot whose planner named the suspect, and says whose reports do not cover the period
  (`docs/exposure.md`).
  That holds whether or not either robot was trusted.
- **Symptom:** A revoked robot's agent started, and its planner named a suspect. The robot was neither among the suspect's contacts nor
  in `uncovered_robots`.
- **Cause:** A revoked robot can open no session, so it cannot report after it or its gateways have restarted. `list_witnesses` in
  `crates/server/gateway/src/contact_history.rs` returns only robots with a grant or a stored report, and `find_exposure` in
  `crates/operator/client/src/exposure.rs` does not add the site's revoked robots.
- **Runs:** 2 of 2, and 0 of 1 with `--control` (no revocation).
- **Fix:** `find_exposure` reads the revoked robots from the registry and checks their coverage too. It warns if that read fails.
- **Cost:** One more read. A revoked robot that is switched off is uncovered, as an active one is.
- **Test:** `testing/system/test_contact_coverage.py`.
