# The contact list does not say that a retired robot's reports are missing

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** A robot without reports was active during the period. After its retirement, `robot explain --contacts` no longer had it in
  `uncovered_robots`, so an incomplete list could appear complete.
- **Cause:** Gateways list only robots with a grant or a report, and `find_exposure` added only the revoked ones.
- **Fix:** It also adds the robots that were retired since the start of the period, even if their IDs were then released. It warns if that read fails.
- **Not changed:** A robot that was revoked long ago also counts as uncovered. That is correct: it [can still drive and cannot report](contacts-hide-revoked-witness.md).
  Its retirement ends the warning.
- **Cost:** The command lists the retired and released IDs, and reads their log entries back to the start of the period. The time of a retirement is
  [that of its block](../block-times.md). At first it was the author's clock reading, so a slow clock or a late resend hid the robot.
- **Test:** `testing/system/test_log_time.py`.
