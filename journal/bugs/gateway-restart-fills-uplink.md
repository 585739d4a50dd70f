# Restarting one gateway on a thin uplink ends the leases of the other

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** Two gateways shared 0.5 Mbit/s in a site of 1,400 grants. After one restarted, robots were slow for 24 s of 30 s.
- **Cause:** Chain values took 54 of the link's 62 kB/s and the decisions 14 more, so the queue of a start never drained. In that queue, the
  gateways repeated requests for attestations and snapshots whose answers were in flight, and handshakes that had timed out.
- **Fix:** A gateway that meets a queue of 300 ms [throttles its feeds](../feed-filters.md), and repeats no repair within the queue's delay.
  It makes three handshakes at a time, and replicas pace a snapshot from 48 KiB. No robot was slow in 24 runs.
- **Failed attempts:** Without the limit on handshakes, robots were slow for 0.1 to 1.1 s in three of 13 runs.
- **Cost:** The protocol `qlease-feed/2`. Leases are up to 75 ms older for 5 s after congestion, or after a pause of the gateway. A start takes
  longer: up to 3 s instead of 1.6 with a round trip of 300 ms and two paused replicas. The queue still overflowed briefly in nine of the 24 runs.
- **Test:** `testing/system/test_gateway_feeds.py`, and
  `feeds_are_throttled_for_5_s_after_five_have_met_a_queue_of_300_ms` in `crates/server/gateway/tests/core/standby.rs`.
