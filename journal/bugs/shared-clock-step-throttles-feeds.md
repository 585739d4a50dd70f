# After a shared clock step, a gateway throttles its feeds on an idle uplink

- **Status:** fixed
- **Found by:** a model that wrote none of the code
- **Promise:** [Throttling](../feed-filters.md) starts only at a queue of 300 ms, and so delays no renewal that would meet P5.
- **Symptom:** All clocks step back by 1 s, as at a leap second without smearing, which replicas accept. After 40 s, a gateway on loopback still
  gets 72 datagrams a second instead of 270. In one run with round trips to 225 ms and two replicas down, a step that was reversed raised the later
  renewal p99 from 159 to 252 ms. That still meets P5.
- **Cause:** `FeedDelays::record_value` takes the arrival time minus the expiry, less its minimum, for a queueing delay. A backward step adds
  to that, and the minimum follows by only 100 µs for each value. At ten values a second, a step of 1 s would need about 12 minutes to fall below 300 ms.
  The same delay also raises the timeout of repairs to up to 1 s.
- **Fix:** A round trip reads only the gateway's monotonic clock, and no queue exceeds it. If a feed's delay is 60 ms above a round trip, the
  minimum moves so that the delay equals that round trip less the shortest one. Probes give the round trip on UDP, and time requests on TCP.
- **Cost:** None on the wire. A step still throttles the feeds until the next probe and 5 s more, so for up to 17 s without a loss. Where UDP is
  blocked, that lasts until a robot asks for the time.
- **Test:** `testing/system/test_clock_steps.py` on UDP, and
  `time_request_ends_the_throttling_of_tcp_feeds_after_a_shared_clock_step` in `crates/server/gateway/tests/core/filters.rs`.
