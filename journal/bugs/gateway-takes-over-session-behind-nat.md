# A faulty gateway took over a session at a gateway behind NAT (K5)

- **Status:** open
- **Found by:** the threat model's author, by reading.
- **Symptom:** A gateway that forwarded a robot's request to another received that robot's key proofs instead of the robot. Without
  destination NAT, the same steps changed nothing.
- **Cause:** A session had one address. A gateway recognizes forwarded requests by a hash of the address that the robot sent them to, and
  behind NAT it does not know that address. The hash also omitted the port, which is all that differs behind one public IP address.
- **Partial fix:** Behind NAT, each hash has its own route, with a copy of every delivery and a share of the rate limits. The robot authenticates
  the hash, so a forwarder can move only its own route. That also protects robots of 0.3.0. 
- **What remains:** Two gateways behind one IP address have the same hash. Adding the port when two ports give a robot the same session closed
  that gap, but [slowed a site for 25 s after a change of port](second-gateway-port-ends-peer-trust.md), and was undone.
  `forwarded_request_redirects_no_delivery_behind_a_shared_ip_address` is expected to fail. Two real robot cores kept their trust despite the redirection.
- **Rejected:** Any choice of one route. A forwarder that drops nothing is a NAT, so it also passes a gateway's probe of the published
  addresses. Keeping the first hash lets it lock the robot out. Always hashing the port would end the protection at gateways of 0.3.0.
- **Cost:** No format changes. A gateway behind NAT with two published addresses sends each delivery twice. A forwarder still gets
  copies, which the network can read anyway, and halves the robot's rate limits there. The routes share one mailbox, so it can also
  delay a delivery by up to 500 ms, and suppress the repetitions of a notice, but not its first transmission.
- **Test:** `crates/server/gateway/tests/core/routes.rs`, and with real robot cores
  `gateway_that_forwards_a_session_captures_no_delivery_behind_destination_nat`. The expected failure required that the forwarder gets
  no copy behind NAT, which only the choice of the first hash satisfies. It now requires that the robot gets its proof whichever route
  comes first. Without NAT, it still requires that the forwarder gets nothing.
