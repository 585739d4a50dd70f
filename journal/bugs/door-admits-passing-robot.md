# A door without a network admitted a robot that had left it

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** With a radius of 0.5 m, the holder challenge admitted a robot that had passed the door at 4 m/s 0.15 s earlier, and one at 2 m/s
  whose response was held for 1 s. So an impostor could relay the challenge to a passing robot. It also admitted a robot whose newest scan was 3 m
  away, if an older scan arrived later or the newest named an unknown zone.
- **Cause:** The verifier ignored the pose's velocity and age. The agent kept a second copy of its pose, with other rules than the one for peers.
- **Fix:** The response has the pose's age, to which the equipment adds its own timer. The robot must be provably inside for all of that time,
  by its velocity and its acceleration bound. The second copy is gone.
- **Cost:** A standing robot needs 0.16 m of the radius at once, 0.28 m after 0.3 s and 0.57 m after 0.6 s, with a sigma of 3 cm and the default settings.
- **Test:** `robot_that_can_have_left_the_door_is_refused` in `holder.rs`, and `test_offline_reader_admits_only_the_holder_at_its_door`.
