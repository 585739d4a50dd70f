# No alert fires if under a tenth of a site falls silent

- **Status:** open
- **Found by:** a model, by reading during a related fix.
- **Symptom:** `QleaseRobotsSilent` does not fire when 90 of 1,000 robots fall silent at once.
- **Cause:** The rule has only counts, which [cannot tell an outage from robots that are switched
  off](silent-alert-misses-and-forgets-outage.md).
- **Fix:** Not attempted. A lower threshold would alert for ordinary shutdowns.
- **Test:** `deploy/prometheus/alerts.known-bug.test.yml`, which `.ci/steps/50-deployment-files` expects to fail.
