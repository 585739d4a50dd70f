# A move discards the robot's unreported contacts

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** `robot explain --contacts` lists each robot that named the suspect or that it named, trusted or not, and says whose
  reports have gaps. Reports have a gap only if the agent was not running or had no gateway for four minutes.
- **Symptom:** a running robot named a suspect, and was moved to south 3 s later. It reported later contacts, but never that one.
- **Cause:** `replace_robot` in `crates/robot/agent/src/daemon/agent.rs` keeps the open contacts, but drops the core's `ContactLog`
  with its current interval and its queue. By reading, the reload of a newer trust bundle does the same, and the robot counts as
  uncovered for that interval.
- **Runs:** 2 of 2, and 0 of 1 with `--control`.
- **Fix:** `replace_robot`, which both cases use, passes the log to the new core. That sends it to the new site's gateways.
- **Cost:** none.
- **Test:** `testing/system/test_contact_coverage.py`.
