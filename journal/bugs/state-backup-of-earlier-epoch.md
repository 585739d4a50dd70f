# A backup of the state verifies with keys that the trust bundle cannot authenticate

- **Status:** fixed
- **Found by:** a model that read the verification while it added pruning.
- **Symptom:** None was observed. A backup without the log, followed by a part of a later epoch, verified against the bundle of that later epoch. Whoever could write the files could
  have replaced the state, signed it with invented keys, and closed their epoch with the true bundle.
- **Cause:** Only the last part's signatures had to be of an epoch from the verifier's on. They cover the log hash, and so every entry, but not a base state.
- **Fix:** A state's own signatures must be of such an epoch too.
- **Test:** `later_parts_do_not_authenticate_a_state_of_an_earlier_epoch` in `crates/operator/client/tests/client/archive.rs`.
