# Robots that joined through IPv4 lose their leases when the gateways change to IPv6

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** Agents follow the published gateways, and the old gateway can then stop.
- **Symptom:** `site set-gateways` accepts an IPv6 address, and the agent lists it in its status. Once the old gateway stops, the robot
  stays slowed with `gateway_unreachable`. By reading, `robot move` to a site with only IPv6 gateways fails in the same way.
- **Cause:** If a token has only IPv4 addresses, `select_listen_address` in `crates/robot/agent-cli/src/lib.rs` writes
  `listen_address = "0.0.0.0:0"`, although the user chose none. Changing it needs an edit and a restart on each robot.
- **Fix:** A new configuration uses both IP versions if the host has them. On a kernel without IPv6, that address binds IPv4.
- **Cost:** Existing configurations keep their address, which cannot be told from a deliberate one.
- **Test:** `testing/system/test_gateway_changes.py`.
