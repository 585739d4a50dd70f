# `QleaseRobotsSilent` missed a partial outage, and ended during a long one

- **Status:** fixed

Found by a model that wrote none of the code.

**Symptom.** No alert fired when under half of a site lost its radio. After a larger outage the alert resolved in about 17 minutes, with
the robots still silent.

**Cause.** The rule compared the reporting robots with their count two minutes earlier, and a timer kept it firing.

**Fix.** A recording rule stores the count of unreported robots from before the outage, and keeps it until the count returns. Unknown modes
and missing counts do not end it. A tenth of a site within a minute now starts it too. Counts cannot tell a smaller loss from robots that
are switched off, so that threshold remains. `keep_firing_for` is gone, and with it the need for Prometheus 2.42.

**Cost.** A planned shutdown of many robots at once alerts until they return, unless it is silenced. A Prometheus that is down for over
five minutes forgets the outage.

**Test.** `deploy/prometheus/alerts.test.yml`, "an outage of a fifth of a site alerts until it ends, also across restarts of the gateways".
