# A repeated `join` replaces a robot's corrected gateways with the token's

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** A robot whose gateways are all gone "needs a new configuration", and a start script may repeat `join` (`docs/add-robots.md`).
- **Symptom:** The gateways got new addresses while a robot was off, and `gateways` in its `agent.toml` was corrected. Its start script
  repeated `join` with the unexpired token, which exited with 0. The file had the old addresses again, and the robot had no lease after 30 s.
- **Cause:** `create_config` in `crates/robot/agent-cli/src/join.rs` always copies the token's site and gateways. The record of a used token
  protects only [another cluster's trust bundle](join-reinstalls-former-cluster.md).
- **Runs:** 3 of 3, and 0 of 2 with `--control` (no second `join`).
- **Fix:** A used token keeps the configured gateways. It sets another site only if the robot has still to join. Its use is recorded after the
  configuration is written, so an interrupted `join` is completed.
- **Cost:** Restoring a token's gateways takes a new token or an edit. 0.3.0 recorded no use, so the first `join` after the upgrade still copies them.
- **Test:** `testing/system/test_agent_join.py`.
