# A firewall that admits only the agent's port blocks joins and moves

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** `listen_address` is the agent's local UDP address, and after `robot move` the agent finds the new site.
- **Symptom:** behind such a firewall a robot had its lease, but had none 50 s after a move, with the reason `no_grant`. `join
  --listen` reported `gateway_unreachable`, and `robot waiting` did not list the robot.
- **Cause:** `DiscoveryClient::open` and `fetch_own_lease` in `crates/robot/agent/src` always bind a free port. `SourcePort` allows for
  this firewall, but no document says that the agent needs other ports.
- **Runs:** 3 of 3, and 0 of 2 without the firewall.
- **Fix:** with a fixed port, the agent sends discovery requests through its own socket, and repeats the unanswered ones from a free
  port, which avoids a stale NAT entry. It fetches another site's lease through both. `join` binds the fixed port unless an agent has
  it, so a starting agent waits up to 4 s for that port.
- **Second fix:** `qlease-agent doctor`, and `join` beside a running agent, still called the gateways unreachable. Both now repeat
  unanswered requests from the fixed port. If an agent holds it, they use its new method `relay_datagram`, which sends only to the agent's
  own gateways. They verify the replies themselves. An agent of 0.3.0 refuses the method, and the false report remains until it restarts.
- **Cost:** with a fixed port, a lookup waits 1.8 s instead of 0.9 s for a silent gateway, `join` up to 2.7 s, and `doctor` 3 s longer.
  A client of the agent's socket can read the datagrams that the agent receives, which are not encrypted.
- **Test:** `testing/system/test_agent_network.py`, `testing/system/test_agent_join.py` and `testing/system/test_agent_join.py` in
  `testing/regressions/clients`.
