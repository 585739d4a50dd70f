# No alert fires for a silent site if its gateways failed with the radio

- **Status:** open
- **Found by** a model that wrote none of the code.
- **Promise:** `QleaseRobotsSilent` fires when most robots of a site fall silent together, and lasts until they return.
- **Symptom:** a site's robots and both gateways stopped at once, as in a power cut. The gateways returned after two minutes, and the
  robots did not. `QleaseSiteWithoutLeases` resolved, and the site then had no alert, with 40 of 40 robots silent.
- **Cause:** `qlease:outage_threshold_robots` in `deploy/prometheus/alerts.yml` starts an outage only by a comparison with the counts of
  one or two minutes earlier. Those are absent or unknown by the time that the restarted gateways call the robots silent.
- **Proposed fix:** record the last counts without unknown robots, keep them while the counts are absent, and compare with those.
- **Runs:** 3 of 3 with a real Prometheus. In the same runs, the alert fired for a site whose gateways kept running.
- **Test:** none yet. Scrape `qlease dev --robots 60` for 130 s, pause its `dev-fleet` process and kill one site's gateways, start
  them after 120 s, and read `ALERTS` 75 s later.
