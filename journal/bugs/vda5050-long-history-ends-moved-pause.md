# A long history ends the pause of a moved revoked robot

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** the bridge pauses revoked robots, and sends a new action if the vehicle resumes (CL24, CL25).
- **Symptom:** after 20 label changes of 4,000 robots, a revoked robot was moved to south. Its vehicle resumed and got no `startPause`.
- **Cause:** [the earlier fix](vda5050-move-ends-pause.md) needed the enrolment in the history of `robot explain`, which ends after
  200 events or 8 MiB of log entries.
- **Fix:** if the result depends on omitted events, the bridge pauses the vehicle provided that the robot has been in its site. It knows
  that from its own lists, or after a start from `robot former-sites`, which has no limit.
  So does [the check of a moved successor](vda5050-restart-pauses-moved-successor.md).
- **Cost:** with a truncated history, the former site also pauses a robot that was revoked or retired only after its move. An active
  robot of any site with the same labels ends such a pause. A start reads the whole history of another site's revoked vehicle if it is
  truncated, which it did before only for more than four robots.
- **Since then:** the bridge reads [one list from the state](../robot-facts.md), which replaced this code.
- **Test:** `testing/system/test_vda5050.py`.
