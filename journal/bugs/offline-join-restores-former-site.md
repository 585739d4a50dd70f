# A second `join` without a radio restores a moved robot's former site

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** A start script may repeat `join`, and [a used token keeps the configured gateways](join-restores-replaced-gateways.md).
- **Symptom:** A moved robot got its new site and gateways in `agent.toml`. Its start script ran `join` twice while no gateway was reachable, and
  both exited with 0. The file had the token's site again. The robot had no lease 20 s after the radio returned, unless it could reach addresses that it had learnt.
- **Cause:** The first `join` stores a request. `has_newer_gateways` in `crates/robot/agent-cli/src/join.rs` then takes the lack of an answer
  as an unfinished join, and the token's site and gateways are copied.
- **Runs:** 3 of 3, and 0 of 1 with `--control` (one `join`).
- **Fix:** `join` stores no request once the robot has moved to another site.
- **Cost:** None.
- **Test:** `testing/system/test_agent_join.py`.
