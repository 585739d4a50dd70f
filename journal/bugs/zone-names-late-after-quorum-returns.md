# Zone names come up to 16 s after a quorum returns

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** robots return to normal speed by themselves once leases arrive.
- **Symptom:** a gateway and four replicas restart, and robots start during the 20 s until the other three do. All robots then have leases, but
  stay at `zone_names_unavailable` for 16 s. If the robots start together with the last replicas, that takes 0.4 s.
- **Cause:** a replica that has not recovered answers `GetZoneTable` with `Unavailable`. `follow_replica` in the gateway's `zone_names.rs` counts that
  as a failure, and doubles its pause up to 16 s. Only a change of the feed's connection ends the pause, and that stays open. The table needs four
  signatures, so the three new connections are too few. The agent's own backoff adds up to 5 s.
  The [fix for an uplink outage](zone-names-late-after-uplink-returns.md) does not cover this case.
- **Fix:** after `Unavailable`, the gateway keeps the connection. While it has no table, it asks again every 500 ms, without waiting for a robot's
  next request. A cause of over 512 bytes still counts as a failure, so a Byzantine replica cannot fill the uplink. The agent's backoff remains.
- **Cost:** two small requests a second from such a gateway to each recovering replica.
- **Test:** `testing/system/test_gateway_feeds.py`
