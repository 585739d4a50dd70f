# A replica that is replaced on its own host registers its predecessor's attestation key

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** replacing a replica retires its lost or suspect keys, and is the procedure for rotating an identity key.
- **Symptom:** an operator deletes `identity.key`, `attestation.key`, `replica.pub` and the data directory, runs `keygen replica` in the same
  directory, and replaces the replica. Nothing warns. After the next `rotate-keys`, the replica's attestation key is one that was on disk
  before the replacement, so an earlier copy of the key directory signs valid attestations again. The documents generate the keys on a new host.
- **Cause:** the old replica had stored its next key as `attestation.key.FINGERPRINT`. The replacement overrides its registration
  (`registry/src/configuration.rs`, `start_next_epoch`), so the key is in no bundle and is never erased. `FileKeyStore::open` (`replica/src/keys.rs`)
  loads it, and `register_next_key` (`ledger/reconfiguration.rs`) prefers any unused key to a new one. `generate_replica_keys` ignores the file.
- **Fix:** a replica registers only a key that the running process has generated. It uses a key from the directory only if the log already
  has it as this replica's. That needs no record of the identity under which a file was made. The predecessor's file stays, unused.
- **Cost:** a restart between generating a key and its registration leaves one more unused key file.
- **Test:** `testing/system/test_replica_keys.py`.
