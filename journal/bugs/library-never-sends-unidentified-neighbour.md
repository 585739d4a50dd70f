# A robot that an unidentified neighbour slows is reported as normal

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** a robot is reported as slowed once `check_surroundings` has limited it for over 1 s.
- **Symptom:** an application checked `[]` and then `[None]` in each cycle, as for two sensors. It was limited for 15 s, while `robot
  explain` said that it reports normal mode.
- **Cause:** `compute_fingerprint` in `crates/robot/agent/src/client/sensed_robots.rs` skips unidentified neighbours. The second check
  thus counts as a repetition of the first, and is never sent.
- **Runs:** 2 of 2, and 0 of 1 with `--control`.
- **Fix:** the fingerprint includes unidentified neighbours.
- **Cost:** none.
- **Test:** `testing/system/test_library.py`.
