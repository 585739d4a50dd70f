# A mounted key file stopped the replica at the next rotation

- **Status:** fixed

**Found by** a model that wrote none of the code.

**Symptom.** Three replicas had `attestation.key` as a bind mount, as containers supply secrets. After `rotate-keys` they signed nothing, also after a restart.

**Cause.** Erasing a key begins with a rename, which fails on a mount point, and a replica signs nothing until its retired keys are erased.

**Fix.** Such a key is dropped from memory with a warning, like any other read-only secret. Refusing to start was the alternative, but would have stopped working deployments at the upgrade.

**Cost.** The retired key stays in the mounted secret until its owner deletes that.

**Test.** `testing/system/test_replica_keys.py`.
