# Each repeated revocation of one robot adds 0.8 s to a restore

- **Status:** obsolete with the [exact restore](../exact-restore.md)
- **Found by:** a model that wrote none of the code.
- **Promise:** no document bounds a restore's duration. The code expects about 300 revocations a second.
- **Symptom:** a backup with 40 revocations of one robot takes 31 s to restore, and one with a revocation for each of 40 IDs takes 3 s. By extrapolation, a monitor that
  revoked one robot every minute for a week adds two hours. Robots are enrolled only after all removals, so none has a lease meanwhile.
- **Cause:** `group_into_stages` in the client's `restore.rs` puts each revocation of a robot into its own stage, to keep their order. A stage waits
  for its receipts, and so for the receipt delay of 700 ms.
- **Fix:** A robot's consecutive revocations after the eighth share a stage, because the state does not record them.
- **Cost:** Their order in the new log can differ.
- **Test:** `testing/system/test_restore.py` and `crates/operator/client/tests/client/restore.rs`.
