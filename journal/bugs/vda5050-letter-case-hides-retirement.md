# A label that differed only in letter case hid a retirement

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** The retired vehicle `A17` was not paused while `a17` was active.
- **Cause:** The label filter of `robot list` ignores case, and the bridge took its result for a new enrolment.
- **Fix:** The bridge compares the listed labels exactly.
- **Cost:** Nothing measurable: the same command.
- **Since then:** the bridge reads [one list from the state](../robot-facts.md), which replaced this code.
- **Test:** `testing/system/test_vda5050.py`.
