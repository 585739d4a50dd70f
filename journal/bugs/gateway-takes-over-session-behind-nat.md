# A faulty gateway took over a session at a gateway behind NAT

- **Status:** fixed
- **Found by:** the threat model's author, by reading.
- **Symptom:** A gateway that forwarded a robot's request to another received that robot's key proofs instead of the robot. Without
  destination NAT, the same steps changed nothing.
- **Cause:** A session had one address. A gateway recognizes forwarded requests by a hash of the address that the robot sent them to, and
  behind NAT it does not know that address. The hash also omitted the port, which is all that differs behind one public IP address.
- **First fix:** Behind NAT, each hash has its own route, with a copy of every delivery and a share of the rate limits. The robot authenticates
  the hash, so a forwarder can move only its own route. That also protects robots of 0.3.0. 
- **Second fix:** Two gateways behind one IP address had the same hash. Hashing the port too [slowed a site for 25 s after a change of
  port](second-gateway-port-ends-peer-trust.md), because a gateway refuses other destinations once it has seen its own. The port is now a separate field.
  Only the IP address decides whether a request is refused, and each port has its own route. That adds 2 bytes to a request.
- **Rejected:** Any choice of one route. A forwarder that drops nothing is a NAT, so it also passes a gateway's probe of the published
  addresses. Keeping the first hash lets it lock the robot out.
- **Cost:** A gateway with two published ports, or behind NAT with two addresses, sends each delivery twice. A forwarder still gets
  copies, which the network can read anyway, and halves the robot's rate limits there. The routes share one mailbox, so it can also
  delay a delivery by up to 500 ms, and suppress the repetitions of a notice, but not its first transmission.
- **Test:** `crates/server/gateway/tests/core/routes.rs`, and with real robot cores
  `gateway_that_forwards_a_session_captures_no_delivery_behind_destination_nat`. The expected failure required that the forwarder gets
  no copy behind NAT, which only the choice of the first hash satisfies. It now requires that the robot gets its proof whichever route
  comes first. Without NAT, it still requires that the forwarder gets nothing.
