# An import of thousands of robots ends the leases of their site's running robots

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** a site's uplink needs "2 Mbit/s in an incident, whatever its number of robots" (`docs/deployment.md`).
- **Symptom:** with one gateway behind 2 Mbit/s and no fault, a running robot has no lease for 2 s after an import of 2,000 robots into
  its site. That takes 4 s for 3,400 robots, and 12 to 17 s for 10,000. An import of 1,000, or into another site, ends no lease.
  Release 0.3.0 has the bug too.
- **Cause:** all seven feeds sent the whole update at once. For 10,000 robots, the sockets' counters showed about 0.6 MB on each, and
  leases resumed when the fifth copy was complete.
- **Attempt:** each replica sent one [Reed-Solomon shard](../../experiments/sharded-updates/README.md) of a large update, and any five restored it. The
  table shows the gain. It was undone, because [one late shard started a loop of snapshots](late-shard-starts-snapshot-loop.md), even for small imports.
- **Rejected:** one source for the update, which could trickle it. Three sources need 7 s for 10,000 robots, by their bytes.
- **Measured, not built:** pacing in the client. Separate imports of 300 or 500 robots, at 300 robots a second, enrolled 10,000 in 33 s without ending a lease.
  But a client does not know a site's uplink, so 100,000 robots would take 330 s in every running site, against a target of 30 s.
- **Fix:** The gateway [downloads one copy in chunks](../grant-downloads.md), and serves the running robots after the first.
- **Test:** `test_large_import_and_admission_slow_no_robot` in `testing/system/test_slow_links.py`.

| Imported robots | Without a lease before | With shards |
|--:|--:|--:|
| 3,400 | 4 s | 0 s |
| 5,000 | not measured | 0 s |
| 10,000 | 12 to 17 s | 0.8 to 2.3 s, also with one or two replicas killed |



One copy of 10,000 grants already takes most of a lease at 2 Mbit/s. With shards, a block that also removed a grant of the site still cost seven copies.
Replicas of 0.3.0 send whole updates: with two of them the gap was 8 s.
