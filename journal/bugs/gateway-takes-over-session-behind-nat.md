# A faulty gateway takes over a session at a gateway behind NAT (K5)

- **Status:** open
- **Found by:** the threat model's author, by reading.
- **Symptom:** A gateway that forwards a robot's request to another receives that robot's key proofs from it. Without destination NAT, the
  same steps change nothing.
- **Cause:** A gateway recognizes forwarded requests by a hash of the address that the robot sent them to, and behind NAT it does not know
  that address.
- **Fix:** Not attempted. The gateway would have to learn which of the site's published addresses is its own. Keeping a session's
  first hash would pass the test, but a faulty gateway that forwards first would then lock the robot out.
- **Test:** `forwarded_request_redirects_no_delivery_with_or_without_destination_nat` in `crates/server/gateway/tests/core/known_bugs.rs`,
  expected to fail.
