# Ten robots that are switched off hide a later outage

- **Status:** fixed
- **Found by:** a model that wrote none of the code, as a lead.
- **Symptom:** In promtool, 10 of 1,000 robots fell silent together and kept `QleaseRobotsSilent` firing. The loss of 490 more raised no new alert.
- **Cause:** [The rule for small outages](small-outage-raises-no-alert.md) shared its state and labels with that for large ones.
- **Fix:** A small outage has its own state, and the label `extent="small"`. A large one is a new alert, which a silence with that label does not match.
- **Limit:** A second outage of the same extent continues the alert that is firing.
- **Test:** `deploy/prometheus/alerts.test.yml`, "a large outage is a new alert while ten robots are switched off".
