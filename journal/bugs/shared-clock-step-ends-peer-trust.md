# A backward step of all clocks ended trust between robots for good

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** After a step of 1 s and new quorum time, no key proof was accepted.
- **Cause:** A measurement lowered the upper bound on true time, but nothing lowered the lower one, which dates key proofs.
- **Fix:** A measurement whose upper bound is below the stored lower bound replaces that bound.
- **Cost:** Nothing: a lower bound that falls only shortens the robot's own proofs.
- **Test:** `testing/system/test_clock_steps.py`.
