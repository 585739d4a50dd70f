# A replica that is replaced on its own host registers its predecessor's attestation key

- **Found by** a model that wrote none of the code.
- **Promise:** replacing a replica retires its lost or suspect keys, and is the procedure for rotating an identity key.
- **Symptom:** an operator deletes `identity.key`, `attestation.key`, `replica.pub` and the data directory, runs `keygen replica` in the same
  directory, and replaces the replica. Nothing warns. After the next `rotate-keys`, the replica's attestation key is one that was on disk
  before the replacement, so an earlier copy of the key directory signs valid attestations again. The documents generate the keys on a new host.
- **Cause:** the old replica had stored its next key as `attestation.key.FINGERPRINT`. The replacement overrides its registration
  (`registry/src/configuration.rs`, `start_next_epoch`), so the key is in no bundle and is never erased. `FileKeyStore::open` (`replica/src/keys.rs`)
  loads it, and `register_next_key` (`ledger/reconfiguration.rs`) prefers any unused key to a new one. `generate_replica_keys` ignores the file.
- **Proposed fix:** `keygen replica` refuses to create an identity key beside later attestation keys. The replica registers only a key
  that it generated under its current identity key, and erases others. If the registry only refuses former keys, the replica offers this one
  without end and never rotates.
- **Runs:** 2 of 2 in the old key directory, 0 of 2 in an empty one.
- **Test:** `testing/regressions/storage/replacement-reuses-suspect-next-key.py`.
- **Status:** open
