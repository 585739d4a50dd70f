# After `rules activate`, the alerts count replicas of 0.3.0 that follow no block

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** `QleaseNoFaultMargin` warns that one more failure ends the quorum, and `QleaseQuorumLost` fires [without one](../../docs/runbook.md#no-quorum).
- **Symptom:** Five replicas were upgraded, and an administrator activated the rules. `status` said "0 more may fail", but `QleaseNoFaultMargin` and
  `QleaseReplicaDown` were not even pending. After one upgraded replica stopped, a change exited with 4, and no critical alert fired.
  `QleaseUnconfirmedMisbehaviour` fired for the five upgraded replicas.
- **Cause:** `qlease:attesting_replicas` in `deploy/prometheus/alerts.yml` uses each replica's own gauges. The
  [fix of `status`](earlier-replica-counts-as-ready-after-activation.md) is only in the client.
- **Runs:** 2 of 2 with a real Prometheus, and 0 of 1 with the old replicas stopped.
- **Fix:** Replicas export their active and their supported rules version, and one without those gauges counts as supporting version 3. A replica that lacks
  the version that three report as active counts for no quorum and raises `QleaseReplicaDown`. Its accusations raise no `QleaseUnconfirmedMisbehaviour`.
  With a real Prometheus and two replicas of 0.3.0, `QleaseNoFaultMargin` was then pending, and `QleaseQuorumLost` fired after one stop.
- **Cost:** Two gauges per replica. The new `alerts.yml` must be installed.
- **Test:** "two replicas report a false rules version, then an activation excludes two of 0.3.0, then a third stops" in `deploy/prometheus/alerts.test.yml`
