# A lift trusted the body at its second door

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** One agent checked the scans of two doors 1.5 m apart, each from its own pose. From 0.8 s after the robot at the first door had sent its
  last pose, the body at the second door was trusted as that robot, for 0.6 s.
- **Cause:** Tracks compare scans in a frame that follows the velocity, and took every other change of the pose for localisation error.
- **Fix:** A change beyond five sigma and the acceleration bound discards the history and the tracks' matches. Such scans match poses alone.
- **Test:** `p6_track_does_not_follow_a_scan_from_another_position` in `crates/robot/detection/tests/matching.rs`.
