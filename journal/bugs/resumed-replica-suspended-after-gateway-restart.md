# A gateway suspends a correct replica that resumes

- **Status:** fixed
- **Found by:** the project's own measurements.
- **Symptom:** A replica that was paused for 100 versions is suspended for 500 ms by a gateway that started meanwhile.
- **Cause:** A feed has credit only for the versions that the gateway has seen since its start.
- **Fix:** The gateway names its certified version in a [filter](../feed-filters.md), and the replica sends nothing of earlier ones.
  Crediting those versions instead would let a faulty replica fill the uplink.
- **Cost:** The protocol `qlease-feed/2`, and one small request for every five versions that a feed lags. The suspension still occurs if either
  side runs 0.3.0.
- **Test:** `testing/system/test_gateway_feeds.py`, and `crates/server/gateway/tests/core/filters.rs`,
  whose scripted replica obeys the filter. `filter_omits_earlier_versions_and_chain_values_from_one_feed` in `testing/dst` checks a real one.
  A replica that ignores the filter is faulty, and is still suspended.
