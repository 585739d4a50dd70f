# After an outage of a thin uplink, gateways download several snapshots at once

- **Status:** open
- **Found by:** a model that wrote none of the code.
- **Promise:** "A site's uplink needs 0.5 Mbit/s inbound at 20 decisions a minute" (`docs/deployment.md`).
- **Symptom:** two gateways share 0.5 Mbit/s, which fails for 9 s. If one decision changes the site meanwhile, robots lack leases for 34 to 37 s
  after the uplink returns, in a site of 4,000 grants. That takes 3 s without the decision, and 13 s if both gateways are restarted.
  With 1,400 grants and a decision every 3 s it takes 19 to 25 s, or 4 s at 2 Mbit/s.
- **Cause:** a new subscription omits the missed updates, so one missed version needs a snapshot. `choose_snapshot_source` in the gateway's
  `subscriber/site_sync.rs` keeps to [one source](snapshot-requests-multiply-on-thin-uplink.md) only at version 0. At any other it asks further
  replicas from 200 ms on, until three snapshots advance, and those share the uplink.
- **Attempt:** keeping to one source after 3 s without a quorum (899ea16) gave 12 to 15 s. It was undone, because
  [one slow replica then prolonged the outage of a fast uplink](slow-replica-prolongs-uplink-outage.md). A subscription that resumes at a version would need no snapshot.
- **Test:** `testing/regressions/gateway/uplink-outage-multiplies-snapshots.py`, expected to fail.
