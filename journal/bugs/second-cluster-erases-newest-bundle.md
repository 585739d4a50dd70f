# Two clusters that share an operator key erased each other's newest trust bundle

- **Status:** fixed

Found by a model that wrote none of the code.

**Symptom.** After a key rotation of the second cluster, the first cluster's stored bundle was gone, so its next command
started from an old epoch and its replaced keys (R11).

**Cause.** The file's name depended only on the key's name, and each write replaced the file unconditionally. By the same
cause, a slow process could replace a later epoch of its own cluster.

**Fix.** The name contains the cluster ID, and the former name is still read. `write_newest_bundle` keeps a later epoch, and
the client, `lease fetch`, `cluster export-bundle` and the agent's set-up all use it. It takes no lock, because a paused
process must not block a revocation; two writes in the same instant can leave the older of their two epochs.

**Cost.** A new file name. A client of 0.3 does not read it, and follows the epochs again from its own file.

**Tests.** `testing/system/test_command_results.py`, and
`r11_each_cluster_of_a_key_keeps_its_newest_bundle`.
