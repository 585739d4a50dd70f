# A start without the data directory made that directory count as rolled back

- **Status:** fixed

**Found by** a model that wrote none of the code.

**Symptom.** Two lagging replicas started once with unmounted volumes while a third was down. With their intact directories back, both waited to rejoin, which needed the quorum that they were part of.

**Cause.** A rejoining replica signs nothing, but sent progress marks for the snapshot that it had fetched. Peers later showed those to the intact directory.

**Fix.** A rejoining replica sends the lowest mark, and peers ignore the marks of a rejoining replica, which covers the previous release.

**Cost.** Nothing measurable: only a heartbeat's content changes.

**Tests.** `testing/system/test_replica_disks.py`, and `r6_start_without_the_data_directory_does_not_make_it_count_as_rolled_back` in the simulation.
