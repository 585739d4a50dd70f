# A moved robot with a damaged `sites.toml` silently returns to its former site

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** The agent remembers its new site, and this state file repairs itself.
- **Symptom:** A moved robot restarts with an empty `sites.toml`, and cannot reach its former site. It stays slowed and asks only
  that site's gateways. `status` does not mention the file.
- **Cause:** `SiteState::load` in `crates/robot/agent/src/site_state.rs` replaces any read error with an empty state. The file is the
  only record of the move and of other sites' addresses.
- **Fix:** The agent keeps a second copy, reads it if the first is damaged, and repairs either at its start.
- **Cost:** One more small file, written when the site or the gateways change.
- **Test:** `testing/system/test_agent_files.py`.
