# Another site's labels kept a retired vehicle from being paused

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** The bridge sent no `startPause`, and logged nothing, if a robot of any site had the vehicle's two labels. By
  reading, a released ID was not paused either.
- **Cause:** Any robot with those labels counted as a new enrolment of the vehicle, and only the status `retired` was listed.
- **Fix:** Only an active robot of the bridge's site counts, and each suppressed pause is logged. The bridge also lists
  released IDs, for which `robot explain` now gives the former site and labels.
- **Cost:** One more `robot list` a second. Where sites share a broker, a vehicle that is retired in one and enrolled in
  another stays paused: move such a robot instead.
- **Since then:** the bridge reads [one list from the state](../robot-facts.md), which replaced this code.
- **Test:** `testing/system/test_vda5050.py`.
