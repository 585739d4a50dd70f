# The VDA 5050 bridge pauses an active vehicle after `robot move`

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** the bridge pauses revoked and retired robots. Where sites share a broker, `robot move` is the way to transfer a vehicle.
- **Symptom:** a vehicle was once retired and enrolled again in the same site under a new ID, as after a change of its controller. After
  `robot move`, the former site's bridge sends `startPause` to it, although it is active. By reading, it does so again whenever the vehicle
  resumes, and also after `robot release` of the old ID. Version 0.3.0 did not pause it. Only sites that share a broker are affected.
- **Cause:** since the fix of [vda5050-retired-vehicle-never-paused](vda5050-retired-vehicle-never-paused.md),
  `_list_active_robot_ids` in `integrations/vda5050/qlease_vda5050/retired.py` looks for a successor only among the site's current robots.
- **Fix:** an active robot of another site also counts as the successor if its history shows that it was moved from the
  bridge's site.
- **Cost:** one `robot explain` for each such robot at each recheck. If the move is no longer in the history, the
  vehicle is paused.
- **Runs:** 2 of 2, 0 of 1 with `--control`, and 0 of 1 with the bridge of 0.3.0.
- **Since then:** the bridge reads [one list from the state](../robot-facts.md), which replaced this code.
- **Test:** `testing/system/test_vda5050.py`.
