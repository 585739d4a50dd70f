# A console sent a revocation after it was discarded

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Symptom:** `decision discard` exited with 0 during an outage, and a running console revoked the robot 13 s later.
- **Cause:** the console resent its copy in memory and never looked at the file again.
- **Fix:** every sender checks the file just before each transmission. Once the file is gone it only asks for receipts, and a read
  tells whether another process finished the decision or discarded it. A lock would add nothing: a transmission that passed the
  check is one that a replica may already have.
- **Cost:** one `stat` for each round of transmissions of a saved decision.
- **Test:** `testing/system/test_console_submission.py`, and `processes.rs` and `saved.rs` in
  `crates/operator/client/tests/client`.
