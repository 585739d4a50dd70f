# One malformed ID hides a check's other neighbours from the contact list

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** `robot explain --contacts` lists each robot whose planner named the suspect, and says whose reports do not cover the period
  (`docs/exposure.md`).
- **Symptom:** A planner named the neighbours `suspect` and `amr 7` for 4 s. Its robot was neither among the suspect's contacts nor in
  `uncovered_robots`.
- **Cause:** `encode_request` in `crates/robot/agent/src/client/sensed_robots.rs` replaces the whole check with an empty one. The agent
  records no contact, and does not mark the interval as truncated. By reading, the same holds for a malformed request on the socket
  (`parse_request`), for text that is not UTF-8 in C, and for more than 1,024 robots.
- **Runs:** 2 of 2, and 0 of 2 with `--control` (null instead of the malformed ID).
- **Fix:** The library sends the well-formed neighbours of an invalid check. For any rejected arguments, the agent records those, and marks the
  interval as truncated. After text that is not UTF-8 in C, the robot is therefore uncovered, but not listed.
- **Cost:** None.
- **Test:** `testing/system/test_contact_coverage.py`, and a unit test in `sensed_robots.rs`.
