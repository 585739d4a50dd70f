# The ROS 2 adapter slows an observe-only robot after a failed check

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** Observe-only mode sets no limit unless the agent is dead or frozen.
- **Symptom:** With a silent neighbour input, the limit was 0.3 m/s. An unknown zone takes the same branch.
- **Cause:** `SurroundingsChecker` in `integrations/ros2/qlease_ros2/surroundings.py` applied the conservative speed after every error.
- **Fix:** The Rust and Python clients have `is_observe_only`. In that mode, a faulty zone or neighbour input is still an error in the
  diagnostics, but sets no limit. An invalid `--limit-input` still does, because that limit is not qlease's. A planner that calls a library
  itself still gets an error for an unknown zone.
- **Cost:** None.
- **Test:** `testing/system/test_ros2_surroundings.py`.
