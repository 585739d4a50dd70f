# A state download started again after a reboot

- **Status:** fixed

**Found by** a model that wrote none of the code.

**Symptom.** A replica that was down for 65 s at 70% of its download fetched the whole state again.

**Cause.** Peers closed the snapshot after 60 s without its requester, and a later snapshot differs.

**Fix.** An open snapshot costs space only as further blocks commit, so it now lasts for at least 256 blocks, however long they take. Chunk boundaries by key were proposed, but would give replicas of
two releases different manifests. A download still starts again if the outage outlasts both limits, or if the peers restart and the state has changed.

**Cost.** Peers may hold the pages and the write buffer of one snapshot for each absent replica during 256 blocks, as they already did in a burst.

**Test.** `testing/system/test_replica_links.py`.
