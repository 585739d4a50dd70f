# After a long outage of a thin uplink, gateways still download several snapshots at once

- **Status:** fixed
- **Found by:** the model that fixed [the common case](uplink-outage-multiplies-snapshots.md).
- **Symptom:** 4,200 robots join a site of 4,000 during an outage of its 2 Mbit/s uplink. In virtual time, leases return after 5.0 s, or after 1.9 s if the
  gateway is restarted. At 0.5 Mbit/s the times of the common case before its fix apply.
- **Cause:** a replica keeps a site's last 256 updates with at most 4,096 changes, and none from before its own start. Beyond that the gateway needs a
  snapshot, and lets three arrive at once.
- **Attempt:** keeping to one source let [a slow replica prolong the outage of a fast uplink](slow-replica-prolongs-uplink-outage.md).
- **Fix:** [Verified chunks](../grant-downloads.md) replace snapshots. One is in flight at a time, and a replica knows in which version each index last changed.
- **Test:** `outage_with_a_large_import_ends_as_soon_as_a_restart_would` and `download_of_a_whole_site_takes_less_than_twice_the_time_of_its_bytes` in
  `testing/dst/tests/simulation/replica/feed_recovery.rs`, and `test_long_outage_ends_within_twice_the_time_of_its_changes` in `testing/system/test_slow_links.py`.
