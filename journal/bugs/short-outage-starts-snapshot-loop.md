# After a short uplink outage, a gateway downloads a snapshot every 2 s

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** On a healthy network, 99% of renewals take at most 300 ms (P5).
- **Symptom:** Two decisions change a site during an uplink outage of about 1 s. The gateway catches up, and then downloads a snapshot every 2 s.
  With 10,000 robots on 2 Mbit/s, snapshots took 1.5 Mbit/s, and both gateways' certificates were 0.5 s old for all 40 s of the measurement.
  About a third of such outages caused it, on connections that had not yet lost a datagram.
- **Cause:** One feed resumes first, and attestations on UDP certify the second version. The other feeds then deliver their delayed TCP attestations of the first.
  `handle_attested_header` in the gateway's `subscriber/mod.rs` queues that older header as certified, and only the site's next version removes it.
  A replica answers `GetUpdates` for its current version with a snapshot, which the gateway discards. This follows from the code and the control, and was not traced.
- **Fix:** The gateway remembers the last 512 predecessors of its header, and does not queue them as certified.
- **Cost:** 16 KiB for each gateway.
- **Test:** `testing/system/test_gateway_feeds.py`.
