# A recovery orders gateway keys whose order is unknown

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** after a recovery by 0.3.0 and a second recovery, `gateway-key withdraw --superseded` withdrew keys that were newer than the
  one in use. Keys that one decision added were affected after one recovery.
- **Cause:** `copy_configuration` listed keys of unknown order by fingerprint, and the position in the genesis state counted as a key's age.
- **Fix:** `list_genesis_keys` in `crates/operator/client/src/feed_access.rs` repeats such keys in reverse. The midpoint of a key's positions
  gives its age, so none of them supersedes another.
- **Cost:** those keys appear twice in the genesis state. Its format is unchanged.
- **Test:** `testing/system/test_recovery.py`.
