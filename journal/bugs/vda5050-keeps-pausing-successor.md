# The VDA 5050 bridge keeps pausing a vehicle for minutes after it is enrolled again

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** A retired robot's vehicle stays paused until an active robot of the site has its two labels. The bridge reads about 50
  retirements a second (`docs/integrations.md`).
- **Symptom:** In a site with 400 earlier retirements, a vehicle was retired and enrolled under a new ID. For 160 s it got a
  `startPause` whenever it resumed.
- **Cause:** `_schedule_checks` in `integrations/vda5050/qlease_vda5050/retired.py` rechecks at most four retirements in each poll, in
  rotation, and a poll takes over a second. By reading, the same delay applies to the pause that is due once a successor loses the labels.
- **Fix:** The bridge compares the site's active robots with its paused vehicles, and rechecks a match at once. Comparing only two
  successive lists failed, because the retirement and the enrolment can both fall between them.
- **Cost:** With over four retirements, one list of the site's robots every 3 s instead of every 60 s.
- **Since then:** the bridge reads [one list from the state](../robot-facts.md), which replaced this code.
- **Test:** `testing/system/test_vda5050.py`.
