# A second click on Approve reports that no robot was enrolled

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** the console reports the true outcome of a change.
- **Symptom:** while one gateway is paused, an approval takes over 5 s. The page shows no progress, and its next refresh enables the
  button again. After a second click, the page ends with the error "No robot was enrolled", although the robot is active.
- **Cause:** `createForm` disables only its own button, which a refresh replaces. `approveRobots` in
  `crates/operator/console/assets/pages/join.js` does not know that an approval is in progress, and shows only the last report.
- **Fix:** `TokenPage` shows the approval in progress. It disables the approval buttons, and ignores them, until it has loaded a
  waiting list that was requested after the approval ended. An older list still offers the enrolled robots.
- **Cost:** the next approval on that page waits for one reload of the list.
- **Runs:** 3 of 3 with two clicks, one of them without the test's held requests; 0 of 2 with one click.
- **Test:** `crates/operator/console/web-tests/approval.test.js`, "an approval cannot be repeated until the waiting list shows its result".
