# No alert fires for a silent site if its gateways failed with the radio

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** `QleaseRobotsSilent` fires when most robots of a site fall silent together, and lasts until they return.
- **Symptom:** a site's robots and both gateways stopped at once, as in a power cut. The gateways returned after two minutes, and the
  robots did not. `QleaseSiteWithoutLeases` resolved, and the site then had no alert, with 40 of 40 robots silent.
- **Cause:** `qlease:outage_threshold_robots` in `deploy/prometheus/alerts.yml` starts an outage only by a comparison with the counts of
  one or two minutes earlier. Those are absent or unknown by the time that the restarted gateways call the robots silent.
- **Fix:** `qlease:last_known_reporting_robots` and `qlease:last_known_silent_robots` keep the last counts without unknown robots,
  and the same conditions on them also start an outage.
- **Cost:** robots that are switched off gradually while the counts are absent or partly unknown raise the alert too. The counts
  are lost if Prometheus itself stops for over five minutes.
- **Runs:** 3 of 3 with a real Prometheus. In the same runs, the alert fired for a site whose gateways kept running.
- **Test:** `deploy/prometheus/alerts.test.yml`, "robots that fall silent while their gateways are down alert until they return".
  The fix was checked with promtool, not again with a running Prometheus.
