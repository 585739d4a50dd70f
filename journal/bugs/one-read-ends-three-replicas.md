# One read of the audit log ended every replica with a damaged entry

- **Status:** fixed

**Found by** a model that wrote none of the code.

**Symptom.** Three replicas each had a flipped bit in a different old entry. `audit list` ended all three, and the cluster lost its quorum.

**Cause.** Every storage error was fatal, and nothing read old entries until a query went to all replicas at once.

**Fix.** An audit entry that cannot be read, for damage or for lack of file descriptors, has an error of its own. Queries, block requests, snapshots and the search
index then fail only that read. The replica keeps signing, is not ready, verifies its log and fetches what is invalid. A background pass finds damage before a query does.

The first version fetched the whole log again as a snapshot, which needs three undamaged peers. Entries are now fetched one by one, from any peer, and checked against the
decision's result in the state. The request is a chunk request with a reserved index, which the previous release ignores; a snapshot follows after 3 s without an answer.

**Cost.** The background pass of [the audit gap's fix](stale-manifest-leaves-audit-gap.md).

**Tests.** `testing/system/test_replica_disks.py`, and `damaged_entries_stop_no_replica_and_are_repaired` in the simulation.
