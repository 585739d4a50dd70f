# A shared console readmits a session that the provider has refused

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** With two sessions of one person, the one that the provider had ended passed again at the next status 429. A session whose
  first check got status 403 passed too.
- **Cause:** A success of any session cleared the person's refusal, and status 403 counted only after a success of the same session.
- **Fix:** Each session keeps its own refusal. Status 400 and 403 count once the provider has accepted any session since the console's
  start.
- **Test:** `crates/operator/console/web-tests/shared.test.js`
