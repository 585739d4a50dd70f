# Two replica tests failed under load

- **Status:** fixed

Found by a full CI run; the cause was read by a model that wrote none of the code.

**Symptom.** `replica_at_a_new_address_rejoins_before_its_peers_restart` sometimes got "connection refused".

**Cause.** The test restarts a replica in a task, commits one decision and connects. The other three replicas are a quorum,
so the decision did not wait for the restarted one to listen. The new address was also 127.0.0.2, which other tests share.
`replica_with_a_wiped_disk_rejoins_after_a_key_rotation` had the same race.

**Fix.** The tests' connection repeats a refused attempt while the replica's task runs, and the new address lies in the
test's own loopback subnet. No assertion changed.

**Cost.** None; only tests changed.

**Test.** With the restart delayed by 8 s, both tests failed before the fix and pass after it.
