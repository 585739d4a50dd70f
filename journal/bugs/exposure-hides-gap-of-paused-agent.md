# A paused agent's reports count as covering the pause

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** reports have a gap if the agent was not running, and the answer says whose reports do not cover the
  period (`docs/exposure.md`).
- **Symptom:** an agent was paused with SIGSTOP for 45 s, so it recorded no neighbour. After it resumed, a query about a
  period within the pause gave no uncovered robot and no warning. By reading, a contact from just before the pause also
  gets the times of the whole pause.
- **Cause:** `close_due_interval` in `crates/robot/robot/src/robot/contact_log.rs` reports everything since
  `interval_start` as one complete interval, however long ago it was last called.
- **Fix:** after 10 s without a call, the log ends the interval at the last call, so no report covers the pause.
- **Cost:** a pause of under 10 s still counts as covered, which is within the stated accuracy of 30 s.
- **Runs:** 2 of 2 with the trigger, and 0 of 1 with `--control` (the agent is killed and restarted).
- **Test:** `testing/system/test_contact_lists.py`.
