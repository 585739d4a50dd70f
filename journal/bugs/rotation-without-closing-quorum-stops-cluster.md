# A key rotation without five attestation keys stopped the cluster for good

- **Status:** fixed

**Found by** a model that wrote none of the code.

**Symptom.** Three replicas had lost their attestation keys. The runbook's remedy, `cluster rotate-keys`, committed, and no decision was acknowledged afterwards.

**Cause.** An epoch ends with five closings, each signed with an attestation key, and replicas do not vote until then.

**Fix.** `rotate-keys`, `replace-replica` and `decision submit` refuse a new epoch unless five replicas attest and reach each other. Such a cluster still acknowledges decisions, but issues no lease until a key is back or it is restored from a backup.

**Cost.** One status request before a rotation.

**Test.** `testing/system/test_replica_keys.py`.
