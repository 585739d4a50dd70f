# No alert fires if under a tenth of a site falls silent

- **Status:** fixed
- **Found by:** a model, by reading during a related fix.
- **Symptom:** `QleaseRobotsSilent` does not fire when 90 of 1,000 robots fall silent at once.
- **Cause:** The rule has only counts, which [cannot tell an outage from robots that are switched
  off](silent-alert-misses-and-forgets-outage.md).
- **Fix:** An outage is a step, and a shutdown is a ramp. `qlease:abruptly_lost_robots` is the loss in one minute, if it is over three
  times the loss in the two minutes before and after it. A lower threshold alone would alert for ordinary shutdowns.
- **Cost:** This alert comes two minutes later than that of a large outage. Ten robots that are switched off together raise it too.
  The step needs ten robots, or the square root of a tenth of the running ones if that is more. A smaller one gives the same counts as
  unrelated shutdowns that coincide, so no rule can tell them apart. A small outage during a gradual shutdown is missed for the same reason.
- **Test:** `deploy/prometheus/alerts.test.yml`, "an outage of 90 or 10 of 1,000 robots alerts, unlike a shutdown or a retirement".
  The fix was checked with promtool, not with a running Prometheus.
