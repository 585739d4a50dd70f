# The VDA 5050 bridge neither pauses nor logs an imported retirement

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** The bridge logs each retired robot that it does not pause (`docs/integrations.md`).
- **Symptom:** `robot export` gives a retired robot no site or labels. After `robot import` of that row, as in a move to a new cluster,
  its vehicle is not paused, and the bridge logs nothing. Before 4bbc0c3d it logged that the site and labels are unavailable.
- **Cause:** `_check_retirement` in `integrations/vda5050/qlease_vda5050/retired.py` skips every ID whose whole history has no site. That
  is meant for blocked IDs, but also matches a retired one.
- **Fix:** It skips only an ID that was never enrolled or retired.
- **Cost:** None.
- **Since then:** the bridge reads [one list from the state](../robot-facts.md), which replaced this code.
- **Test:** `testing/system/test_vda5050.py`.
