# A fourth suspension for volume counts as proof of a fault

- **Status:** fixed
- **Found by:** a model that wrote none of the code, by reading.
- **Symptom:** The fourth such suspension in a row does not end 400 ms after the other feeds have stopped being a quorum, but after 2 s, in
  which leases can lapse.
- **Cause:** A suspension counts as proven if it lasts at least 30 s, and the fourth for volume lasts 32 s.
- **Fix:** The gateway stores whether a violation proved a fault. Each suspension for volume alone needs five other fresh feeds.
- **Cost:** A gap of 400 ms, as in a key rotation, lets a flood of valid messages back onto the uplink until its next suspension. In one run each of
  `testing/links/run BINARY flood --robot-count 200`, traffic rose from 0.97 to 1.10 times that of correct replicas, and the renewal p99 from 477
  to 733 ms. No robot slowed.
- **Test:** `each_suspension_for_volume_ends_when_the_feed_is_needed` in `crates/server/gateway/tests/core/budgets.rs`.
