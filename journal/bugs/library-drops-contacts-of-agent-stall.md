# A neighbour that passes during a short stall of the agent is missing from the contact list

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** `robot explain --contacts` lists each robot whose planner named the suspect, and says whose reports do not cover the period
  (`docs/exposure.md`).
- **Symptom:** An agent was paused for 2 s, in which its planner named a suspect ten times through the Python library. The robot was
  neither among the suspect's contacts nor in `uncovered_robots`.
- **Cause:** `queue_check` in `crates/robot/agent/src/client/sensed_robots.rs` discards a check after 500 ms, even if it was never sent.
  [A pause of under 10 s counts as covered](exposure-hides-gap-of-paused-agent.md).
- **Runs:** 2 of 2, and 0 of 2 with `--control` (no pause).
- **Fix:** A check stays queued until it is sent. If the queue of 256 loses one, the library sends an invalid check, which
  [marks the interval](malformed-id-hides-other-contacts.md).
- **Cost:** Such a contact is dated at the end of the stall, and is authenticated for 2 s although the neighbour has left.
- **Test:** `testing/system/test_contact_coverage.py`, and a unit test in `sensed_robots.rs`.
