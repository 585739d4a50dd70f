# A second port of one gateway ends the trust between all robots

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** Every admitted robot stays trusted by its neighbours, also while [the gateways' addresses change](../../docs/add-robots.md#change-the-gateways).
- **Symptom:** A gateway's host forwards two ports to its `listen_address`. After `site set-gateways` from one to the other, all four robots
  were slowed with `no_key_proof`, for up to 22 s. With a gateway of 0.3.0, its own port and one forwarded port gave 25 s. Agents from before
  7b64c3d2 are not slowed.
- **Cause:** When two ports of one IP address give the same session, `detect_shared_session` adds the port to the destination hash of both links.
  Neither hash is then the gateway's own. It rejects every session datagram as `Forwarded` until `addressed_directly_until`, 15 s later.
- **Fix:** The port is no longer hashed. This bug needs only an ordinary change, and the [one that it replaced](gateway-takes-over-session-behind-nat.md) needs a lying gateway.
- **Cost:** That bug remained for gateways behind one IP address, until each port got its own route.
- **Test:** `testing/system/test_gateway_changes.py`.
