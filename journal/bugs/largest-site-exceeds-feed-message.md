# The largest site does not fit a feed message

- **Status:** open
- **Found by:** a model that wrote none of the code, by comparing two documents.
- **Symptom:** The registry admits 1,048,576 robots to a site. A starting gateway needs them all in one snapshot of at most 64 MiB. With the longest
  IDs and all zones that holds a quarter of them, and a larger site would get no lease from that gateway. Only the message's size was tested, not such a site.
- **Cause:** The two limits were chosen separately.
- **Fix:** Not made. A limit of 256 MiB lets a faulty replica occupy every site's uplink four times as long with one frame. A lower limit in the
  registry would refuse sites with short IDs that work. The snapshot would have to be split, which changes the feed protocol.
- **Test:** `snapshot_of_the_largest_site_fits_a_message` in `crates/protocol/core/tests/api/feed.rs`, expected to fail.
