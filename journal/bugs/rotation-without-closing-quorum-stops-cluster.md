# `rotate-keys` stops the cluster for good if three attestation keys are missing

- **Found by** a model that wrote none of the code.
- **Promise:** a replica that lost its attestation key still votes, and attests again after the next rotation. The runbook prescribes
  `cluster rotate-keys` for it without a condition.
- **Symptom:** with the key missing on three replicas, no lease is issued, but revocations, reads and backups work. `rotate-keys` commits and
  exits with 4. All seven replicas then wait "for a quorum to close the previous epoch", also after a restart. `robot revoke` and
  `backup create` exit with 5. Three missing keys exceed the fault limit, but the prescribed command removes what still worked.
- **Cause:** a closing is signed with the attestation key of the closed epoch (`ledger/reconfiguration.rs`, `enter_log_epoch`), and an open
  change stops votes and reads (`ledger/activity.rs`). `rotate-keys` checks no replica's state (`commands/client/cluster.rs`), and the registry
  counts only the newly registered keys (`registry/src/configuration.rs`).
- **Proposed fix:** refuse a rotation, also from a proposal file, unless five replicas report that they hold their current attestation key.
  Name the remedy: put the key files back, or make a backup and restore it. State the condition in the runbook.
- **Runs:** 2 of 2 with three missing keys, 0 of 2 with two.
- **Test:** `testing/regressions/storage/rotation-without-closing-quorum-stops-cluster.py`.
- **Status:** open
