# After an outage of a thin uplink, gateways download several snapshots at once

- **Status:** fixed; [long outages](long-outage-multiplies-snapshots.md) were fixed later
- **Found by:** a model that wrote none of the code.
- **Promise:** "A site's uplink needs 0.5 Mbit/s inbound at 20 decisions a minute" (`docs/deployment.md`).
- **Symptom:** two gateways share 0.5 Mbit/s, which fails for 9 s. If one decision changes the site meanwhile, robots lack leases for 34 to 37 s
  after the uplink returns, in a site of 4,000 grants. That takes 3 s without the decision, and 13 s if both gateways are restarted.
  With 1,400 grants and a decision every 3 s it takes 19 to 25 s, or 4 s at 2 Mbit/s.
- **Cause:** a new subscription omits the missed updates, so one missed version needs a snapshot. `choose_snapshot_source` in the gateway's
  `subscriber/site_sync.rs` keeps to [one source](snapshot-requests-multiply-on-thin-uplink.md) only at version 0. At any other it asks further
  replicas from 200 ms on, until three snapshots advance, and those share the uplink.
- **Attempt:** keeping to one source after 3 s without a quorum (899ea16) gave 12 to 15 s. It was undone, because
  [one slow replica then prolonged the outage of a fast uplink](slow-replica-prolongs-uplink-outage.md).
- **Fix:** a gateway that has a version sends `GetUpdates` in place of `GetSnapshot`. The replica answers with the missed updates if it still has them, and otherwise
  with a snapshot. The choice of sources and the timeouts are unchanged. Leases now return after 4.7 to 4.9 s in the first case.
- **Cost:** one request and one message in `qlease-feed/2`, and up to about 500 kB of a replica's memory for a site. Replicas of 0.3.0 are still asked for snapshots.
- **Test:** `testing/system/test_gateway_feeds.py`, and `missed_updates_end_the_outage_of_a_thin_uplink_within_a_renewal`
  in `testing/dst/tests/simulation/replica/feed_recovery.rs`.
