# An import of thousands of robots ends the leases of their site's running robots

- **Status:** open
- **Found by:** a model that wrote none of the code.
- **Promise:** a site's uplink needs "2 Mbit/s in an incident, whatever its number of robots" (`docs/deployment.md`).
- **Symptom:** with one gateway behind 2 Mbit/s and no fault, a running robot has no lease for 2 s after an import of 2,000 robots into
  its site. That takes 4 s for 3,400 robots, and 12 to 17 s for 10,000. An import of 1,000, or into another site, ends no lease.
  Release 0.3.0 has the bug too.
- **Cause:** every feed sends the whole update before its next attestation, so the uplink carries about 450 B for each robot before
  leases can resume. This follows from the [protocol](../../docs/protocol/gateway.md) and the byte counts, and was not traced.
- **Test:** `testing/regressions/transport/large-import-ends-site-leases.py`, expected to fail.
