# Blocking a released ID ends the pause of its retired vehicle

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** A retired robot's vehicle stays paused, also after `robot release`, until its ID is enrolled again or an active robot
  has its labels (CL24).
- **Symptom:** After `robot retire`, `robot release` and `robot revoke --block-unknown`, the resumed vehicle gets no `startPause`.
  Lifting the block pauses it again.
- **Cause:** A blocked ID has the status `revoked` and no site. `fetch_revoked_robots` in
  `integrations/vda5050/qlease_vda5050/registry.py` filters by site, and `fetch_vehicles` in `retired.py` lists only `retired` and
  `unenrolled`, so neither finds it.
- **Related:** `robot move` of a revoked robot also ends its pause at the former site, where the vehicle may still stand. That was
  run once, and the script omits it.
- **Fix:** `robot explain` gives the former site and labels of every ID without a site, and the bridge treats a blocked ID like a released one.
  A moved robot belongs to its new site's bridge, which is unchanged.
- **Cost:** The bridge lists all revoked robots once a minute, and when the retired or released IDs change.
- **Since then:** the bridge reads [one list from the state](../robot-facts.md), which replaced this code.
- **Test:** `testing/system/test_vda5050.py`.
