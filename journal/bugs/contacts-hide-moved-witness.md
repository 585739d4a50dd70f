# The contact list does not say that a moved robot's reports are missing

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** A robot without reports was in the suspect's site during the period. After its move to another site it was not in `uncovered_robots`, so an
  incomplete list could appear complete.
- **Cause:** Coverage counts only in the suspect's site, whose gateways list only robots with a grant or a report.
- **Fix:** The command adds the robots that the state shows to have left the site since the start of the period.
- **Remains:** The state has no moves from before rules version 5, so a period that starts before the upgrade can still omit such a robot.
- **Test:** `test_period_includes_exactly_the_later_moves` in `testing/system/test_log_time.py`.
