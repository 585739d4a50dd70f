# On a lossy uplink, sharded updates ended a site's leases

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** a site's uplink needs "2 Mbit/s in an incident, whatever its number of robots" (`docs/deployment.md`).
- **Symptom:** a site of 10,000 robots has 2 Mbit/s with 2% loss, and 200 robots are imported each second. With 9218a0a4, the gateway's
  certificate became 5 s old with seven healthy replicas. With two stopped, there was no valid lease after 27 of 30 imports, and the site
  received 14.7 MB. Before that commit no lease was missing, and it received 3.6 MB. Imports of 110 robots, too small for shards, ended no lease.
- **Cause:** the gateway requests a snapshot as soon as a header is certified without its update. That update needed five TCP connections
  instead of one, while attestations used UDP. A snapshot then delays its feed's next shard, which causes the next request.
  This follows from the code and the byte counts, and was not traced.
- **Fix:** 9a0878d1 undoes the shards, which reopens [an older bug](large-import-ends-site-leases.md).
- **Test:** `stalled_connection_beside_two_stopped_replicas_repeats_no_download` in `testing/dst/tests/simulation/replica/feed_recovery.rs`, in virtual time.
  With 9218a0a4 and its filter for shards, five imports cause six snapshot requests.
