# A revoked robot says that it waits for approval

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** A slowed robot gives the reason for its cause, and a start script may repeat `join`.
- **Symptom:** A revoked robot reboots, and its start script repeats `join` with an unexpired token. `join` and
  `qlease-agent status` then say "waiting for an operator to run `qlease robot approve`", and no longer that the robot may be revoked.
  `robot waiting` does not list it.
- **Cause:** A gateway has no key hash for a revoked robot, which `JoinState::from_results` in `crates/robot/agent/src/join.rs` reads as
  `Waiting`. `format_status` replaces the reason `no_grant` with that state's text.
- **Fix:** The text names both causes, and the commands that tell them apart. A gateway knows only the grants, so the robot cannot.
- **Cost:** None. `join_state` is still `waiting`.
- **Test:** `testing/system/test_agent_join.py`.
