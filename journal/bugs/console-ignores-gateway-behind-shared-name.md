# The console says that no gateway answers if one host of a gateway name is down

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** The console shows robots' modes.
- **Symptom:** one of the two addresses of a name had no gateway, and the other gave reports. The banner said "No gateway answers with
  reports", and the site's verdict was "Unknown: no gateway answers".
- **Cause:** as in [`robot explain`](explain-ignores-report-behind-shared-name.md). A name has one error for all its hosts, and
  `banners.js`, `verdict.js` and `pages/fleet.js` took an error to mean that none of them answered.
- **Fix:** each gateway in `/overview` has `has_reports`, which the pages read instead. The site's page calls such a name "partly
  reachable". `robot explain` reads the same field for a robot without a report.
- **Cost:** one new field in the API.
- **Test:** "a gateway name with one dead address still counts as answering" in `crates/operator/console/web-tests/reports.test.js`.
