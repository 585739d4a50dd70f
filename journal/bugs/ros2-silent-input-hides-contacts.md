# One silent ROS 2 input hides the other inputs' neighbours from the contact list

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** `robot explain --contacts` lists each robot whose planner named the suspect, and says whose reports do not cover the period
  (`docs/exposure.md`).
- **Symptom:** The adapter's input `front` named a suspect at 10 Hz for over 45 s, while its input `rear` was silent. The robot was neither
  among the suspect's contacts nor in `uncovered_robots`.
- **Cause:** At any missing or invalid input, `SurroundingsChecker` in `integrations/ros2/qlease_ros2/surroundings.py` sends a check
  without neighbours. By reading, that includes the zone and the limit inputs. The agent reports
  [an interval with failed checks](malformed-id-hides-other-contacts.md) as complete.
- **Runs:** 2 of 2, and 0 of 2 with `--control` (both inputs publish).
- **Fix:** The failed check carries the neighbours of every valid input. The agent records them, and marks the interval as incomplete.
- **Cost:** A robot is uncovered for each 30 s interval in which an input was missing, which includes the adapter's start.
- **Test:** `testing/system/test_ros2_surroundings.py`.
