# Rows jumped, and a robot's page contradicted itself

- **Status:** fixed

Found by a model that wrote none of the code.

**Symptom.** With a paused gateway, the rows of a token's page moved on each refresh. For about 2 s after a change, a robot's mode and its
problems disagreed.

**Cause.** The page called its data outdated after 4 s, but a reload waits 5 s for a gateway. The mode came from the console's last poll,
and the problems from a new request.

**Fix.** The token's page is dimmed and dated after 4 s, which moves nothing. Its alert allows for the gateway timeout. The mode, the report and the problems all come from one poll.

**Cost.** A token's page shows that alert 5 s later. The problems on a robot's page are as old as the poll, normally under 2 s.

**Test.** `reports.test.js` in the console's `web-tests`, "a robot's mode and its problems come from one report" and "a key that cannot be
approved has no button, and a paused gateway moves no row".
