# After an outage of a thin uplink, gateways download several snapshots at once

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** "A site's uplink needs 0.5 Mbit/s inbound at 20 decisions a minute" (`docs/deployment.md`).
- **Symptom:** two gateways share 0.5 Mbit/s, which fails for 9 s. If one decision changes the site meanwhile, robots lack leases for 34 to 37 s
  after the uplink returns, in a site of 4,000 grants. That takes 3 s without the decision, and 13 s if both gateways are restarted.
  With 1,400 grants and a decision every 3 s it takes 19 to 25 s, or 4 s at 2 Mbit/s.
- **Cause:** a new subscription omits the missed updates, so one missed version needs a snapshot. `choose_snapshot_source` in the gateway's
  `subscriber/site_sync.rs` keeps to [one source](snapshot-requests-multiply-on-thin-uplink.md) only at version 0. At any other it asks further
  replicas from 200 ms on, until three snapshots advance, and those share the uplink.
- **Fix:** A gateway that needs a snapshot after 3 s without a quorum of chain values behaves as a starting one. It keeps to one source that
  advances, and throttles its feeds meanwhile. That is decided before the first request, so a source cannot bring it about by trickling.
  Leases returned after 12.4, 15.2 and 15.2 s in three runs.
- **Cost:** After an outage, as at a start, a faulty source that trickles its snapshot delays leases by up to 15 s, and a silent one by 2 s instead of 0.2 s.
- **Failed attempt:** With a start's first timeout of 1 s, and throttling only after the first bytes, leases still took over 20 s.
- **Test:** `testing/regressions/gateway/uplink-outage-multiplies-snapshots.py`.
