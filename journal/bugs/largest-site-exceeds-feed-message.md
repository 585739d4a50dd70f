# The largest site did not fit a feed message

- **Status:** fixed
- **Found by:** a model that wrote none of the code, by comparing two documents.
- **Symptom:** The registry admits 1,048,576 robots to a site, but a gateway refused a snapshot of over 64 MiB. With real processes and 600,000 grants of
  maximal size (143 MB), it served no lease in 40 s. It now serves after 7 s.
- **Cause:** The two limits were chosen separately. A replica's send budget had the same mistake: after a queued frame of 64 MiB it closed that
  gateway's connection at the next frame, and after one of 128 MiB every gateway's.
- **Fix:** A gateway accepts 256 MiB from a replica while it awaits that replica's snapshot, and otherwise still 64 MiB. When another replica's snapshot ends the
  wait, a larger partial frame closes its connection. The send budget charges a frame at most 21 MiB.
- **Cost:** A replica can hold six snapshots of such a site in its send queues, which is 1.5 GiB at most.
- **Test:** `snapshot_of_the_largest_site_fits_a_message` in `crates/protocol/core/tests/api/feed.rs`, `frame_over_64_mib_is_read_only_while_a_snapshot_is_awaited`
  in the gateway's `runtime/feed_link.rs`, and `feeds_continue_while_four_gateways_download_the_largest_snapshot` in the replica's `runtime/send_budget.rs`.
