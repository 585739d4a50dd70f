# After a recovery, `gateway-key withdraw --superseded` finds no superseded key

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** `--superseded` selects every unused key whose gateway is connected with a newer one (`qlease gateway-key withdraw --help`).
- **Symptom:** a gateway used the newer of its two keys, and the cluster was recovered. The command then exited with 1: "no key is superseded;
  restart each gateway with its new key first". The old key stays registered.
- **Cause:** `init cluster --backup` puts both keys in the genesis state, so they have one sequence. `find_superseded_keys` in
  `crates/operator/client/src/feed_access.rs` requires a lower one.
- **Runs:** 3 of 3 with the trigger, and 0 of 2 with `--control` (no recovery).
- **Test:** `testing/system/test_recovery.py`.
- **Fix:** the genesis state lists the keys oldest first, and that order decides between keys of the sequence 0.
- **Limit:** 0.3.0 listed them by fingerprint, so a cluster that it recovered needs `gateway-key withdraw FINGERPRINT`. Keys whose
  order the backup lacks stay unordered.
- **Cost:** one read of the genesis state while a gateway has two such keys.
