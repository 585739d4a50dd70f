# A robot that was once moved repeats its join request in the wrong site

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** the running agent repeats a join request until it has a lease, and `robot approve` enrols the waiting robots that hold the token.
- **Symptom:** a robot joins north, is moved to south, and is retired and released. It gets a new key and repeats `join` with a token of north,
  while its radio is down. The agent then says that it waits for `robot approve`, but `robot waiting` never lists the new key. By reading, a
  request that `join` itself delivered disappears after the gateways' 10 minutes.
- **Cause:** `sites.toml` keeps the move for as long as the configuration names north (`get_site` in `crates/robot/agent/src/site_state.rs`).
  `query_own_gateways` in `daemon/setup/search.rs` therefore sends the request only to south, whose gateways the operator's client does not ask.
- **Fix:** the request goes to the gateways of the configured site, which is the token's. The current site gets a plain lookup, which can show
  that the robot is enrolled, but not that it waits.
- **Cost:** one more lookup in each attempt of a moved robot that has a join request.
- **Runs:** 2 of 2 with the trigger, 0 of 1 with `--control`.
- **Script:** `testing/system/test_agent_join.py`.
