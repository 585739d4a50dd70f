# A moved robot whose `sites.toml` is missing ignores its copy

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** The agent remembers its new site, and `sites.toml` repairs itself from `sites.copy.toml` (`docs/agent.md`).
- **Symptom:** A moved robot restarts without `sites.toml`, as after a file system repair, and cannot reach its former site. It stays
  slowed and asks only that site's gateways, although the copy was intact.
- **Cause:** `SiteState::load` in `crates/robot/agent/src/site_state.rs` reads the copy after every error except `NotFound`. By reading,
  `follow_changes` then finds the two files unequal, and stores the empty state in both.
- **Fix:** The agent reads the copy after any error.
- **Cost:** To reset the stored site, both files must be deleted.
- **Test:** `testing/system/test_agent_files.py`.
