# The VDA 5050 bridge stops pausing revoked vehicles while it checks their retirement

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** A retired robot's vehicle stays paused, and a resume gets a new `startPause` (CL25).
- **Symptom:** After 300 revoked vehicles were retired, one that resumed waited up to 14.5 s for `startPause`, instead of 0.2 s.
- **Cause:** `RevokedRobots` drops a vehicle at once, and `RetiredRobots` added it only after two commands for each robot.
- **Fix:** A retirement that is listed within 10 s of the end of a revocation inherits its vehicle until its first check.
  The two lists are polled separately, so a gap of one poll can remain.
- **Cost:** A vehicle that an active robot has taken over stays paused until that check.
- **Since then:** the bridge reads [one list from the state](../robot-facts.md), which replaced this code.
- **Test:** `testing/system/test_vda5050.py`.
