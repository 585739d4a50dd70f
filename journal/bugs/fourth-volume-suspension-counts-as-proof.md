# A fourth suspension for volume counts as proof of a fault (K11)

- **Status:** open
- **Found by:** a model that wrote none of the code, by reading.
- **Symptom:** The fourth such suspension in a row does not end 400 ms after the other feeds have stopped being a quorum, but after 2 s, in
  which leases can lapse.
- **Cause:** A suspension counts as proven if it lasts at least 30 s, and the fourth for volume lasts 32 s.
- **Fix:** Not made. Storing the reason is simple, but the same rule is what keeps a lasting flood off an uplink that it has saturated, and
  no test in CI measures that.
- **Test:** `each_suspension_for_volume_ends_when_the_feed_is_needed` in `crates/server/gateway/tests/core/known_bugs.rs`, expected to fail.
