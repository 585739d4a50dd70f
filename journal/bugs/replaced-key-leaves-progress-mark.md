# A replaced key's progress mark hides its successor's rollbacks

- **Status:** fixed
- **Found by:** a model that wrote none of the code, by reading.
- **Symptom:** In virtual time, a faulty replica sent a mark of the largest height and was replaced. A peer echoed that mark to the successor
  instead of the successor's own, and so could no longer show it a rollback of its disk (R6).
- **Cause:** Marks were stored by replica ID, and removed only at the moment at which a running replica adopted the replacement. That missed a
  replica that started with the new bundle or crashed at that moment. Frames that the old key had left in the ledger's queue also
  counted as the successor's, whether marks, recovery replies or manifests.
- **Fix:** A mark is stored with its key's fingerprint, and dropped unless the certified bundle has that key. The ledger's thread drops queued frames of a replaced key.
- **Cost:** One comparison of keys for each peer frame. The marks of earlier builds of 0.4.0 are lost once, until each peer's next heartbeat. 0.3.0 stored none.
- **Tests:** `r6_huge_mark_of_a_replaced_key_is_not_echoed_to_its_successor` in `testing/dst/tests/simulation/replica/replaced_keys.rs`, and
  `r6_queued_frame_of_a_replaced_key_does_not_reach_the_ledger` in the replica's `runtime/workers.rs`.
