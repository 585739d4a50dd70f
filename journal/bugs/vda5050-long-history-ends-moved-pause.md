# Moving a revoked robot with a long history ends its vehicle's pause

- **Status:** open
- **Found by:** a model that wrote none of the code.
- **Promise:** a robot that is moved to another site while revoked stays paused until it is reinstated (`docs/integrations.md`).
- **Symptom:** after 20 label changes of a fleet of 4,000, one robot was revoked and moved. Its vehicle resumed and got no `startPause`.
- **Cause:** [an earlier fix](vda5050-move-ends-pause.md) is incomplete. `has_left_site_revoked` in
  `integrations/vda5050/qlease_vda5050/history.py` needs the event that brought the robot to the site. The history of `robot explain` ends
  after 200 events or 8 MiB of log entries.
- **Runs:** 2 of 2, and 0 of 2 with `--control` (one label change).
- **Test:** `testing/regressions/clients/vda5050-long-history-ends-moved-pause.py`, expected to fail.
