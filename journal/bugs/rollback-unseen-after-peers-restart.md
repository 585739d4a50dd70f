# A rollback went unnoticed if all peers had restarted

- **Status:** fixed

**Found by** a model that wrote none of the code, in a comparison of the documents with the promises. The limit was documented.

**Symptom.** After a power loss of all replicas, one could start from an old copy of its disk and vote again at a height where it had voted.

**Cause.** Peers prove a rollback with the highest progress mark that they have seen, and kept those marks only in memory.

**Fix.** The marks are part of the [progress record](truncated-logs-lose-revocation.md). Only marks from the last 250 ms before a power loss can be missing.

**Cost.** That of the progress record. Restoring all replicas from images of different moments now makes the older ones rejoin, and with three of them the cluster needs a recovery from backup.

**Test.** `r6_rollback_is_detected_after_a_power_loss_of_all_peers` in the simulation.
