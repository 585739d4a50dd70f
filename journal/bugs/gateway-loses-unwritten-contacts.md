# A gateway loses the contact reports that it has not written

- **Status:** open. It is the remainder of [the loss at every restart](gateway-restart-loses-contacts.md).
- **Found by:** the model that wrote that fix.
- **Symptom:** A restart with a full, read-only or blocked state directory loses the reports since the fault. A kill usually loses the last 0.1 s, and a
  power loss the last 5 s. `robot explain --contacts` says that the reports do not cover the period.
- **Cause:** The gateway acknowledges a report before it is on disk, and the robot then deletes it.
- **Fix:** Not attempted beyond that fix. A robot holds only four minutes of reports, so acknowledging after the sync would lose reports
  without any restart while the disks of a site's gateways fail.
- **Test:** `testing/regressions/reports/gateway-loses-unwritten-contacts.py`, expected to fail.
