# A resend finishes a move that another key has started

- **Status:** fixed
- **Found by:** reading the code of moves, before the release.
- **Symptom:** An operator of only the target could claim any robot with a `Receive`. The next `decision resend` of an operator with an interrupted move to that cell took the robot from its source.
- **Cause:** The marker of an interrupted move named only the target, so the resend finished every move to it.
- **Fix:** The marker names its robots and moves. Only `--moves` signs a `Depart` for another.
- **Tests:** `resend_takes_no_robot_from_its_cell_for_the_move_of_another_key` in `crates/operator/client/tests/client/cells/moves.rs`.
