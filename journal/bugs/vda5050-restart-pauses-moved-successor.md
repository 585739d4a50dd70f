# A starting VDA 5050 bridge pauses an active vehicle that was moved away

- **Status:** fixed
- **Found by:** a model that wrote none of the code, from a lead in [an earlier fix](vda5050-long-history-ends-moved-pause.md).
- **Promise:** The bridge pauses revoked and retired robots (CL24), and not [their active successors](vda5050-pauses-moved-successor.md).
- **Symptom:** A vehicle was retired in north, enrolled under a new ID and moved to south. After 13 label changes of south's 3,000 robots,
  north's bridge started and sent it `startPause`. Only sites that share a broker are affected.
- **Cause:** `robot explain` truncates the history before the enrolment in north. `_was_in_site` in
  `integrations/vda5050/qlease_vda5050/retired.py` then knows only the robots that this process has seen in its site.
- **Runs:** 2 of 2, and 0 of 1 with `--control` (one label change).
- **Fix:** It then asks `robot former-sites --robot`, which reads the whole history.
- **Cost:** The check of such a retirement waits for that read, and is repeated if it fails. A revocation's pause does not wait.
- **Since then:** the bridge reads [one list from the state](../robot-facts.md), which replaced this code.
- **Test:** `testing/system/test_vda5050.py`.
