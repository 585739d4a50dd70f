# A firewall that admits only the agent's port blocks joins and moves

- **Status:** open
- **Found by:** a model that wrote none of the code.
- **Promise:** `listen_address` is the agent's local UDP address, and after `robot move` the agent finds the new site (EK9).
- **Symptom:** behind such a firewall a robot had its lease, but had none 50 s after a move, with the reason `no_grant`. `join
  --listen` reported `gateway_unreachable`, and `robot waiting` did not list the robot.
- **Cause:** `DiscoveryClient::open` and `fetch_own_lease` in `crates/robot/agent/src` always bind a free port. `SourcePort` allows for
  this firewall, but no document says that the agent needs other ports.
- **Runs:** 3 of 3, and 0 of 2 without the firewall.
- **Test:** `testing/regressions/clients/discovery-ignores-listen-port.py`, expected to fail.
