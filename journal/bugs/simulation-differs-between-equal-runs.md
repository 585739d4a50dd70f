# Two simulations of one seed can differ

- **Status:** fixed
- **Found by:** CI.
- **Symptom:** `run_depends_only_on_its_seed` failed now and then. One of six runs of seed 6 differed from the others.
- **Cause:** `mutate_bytes` drew again until the bytes had changed. Real signatures are randomized, so whether a fill with zeros changes one, and with it
  every later draw, depended on the run.
- **Fix:** A mutation without effect flips a bit at the same offset. That changes the corrupted frames of every seed, but not their probability.
- **Test:** `run_depends_only_on_its_seed` in `testing/dst/tests/simulation/seeds.rs`.
