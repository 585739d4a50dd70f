# `backup create` reports an unknown outcome although it changes nothing

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** in a cluster with an audit gap, `backup create` exited with 4: "outcome of decision is unknown".
- **Cause:** `get_acknowledgement` collects the receipts of the log head with the state machine of a submission, and returned its error.
- **Fix:** its timeout is that of a read: exit code 5, with each replica's response.
- **Runs:** 0 of 3 reproduced the missing receipts, with one entry damaged on all replicas and up to three disks replaced. Each exited
  with 1 for the unavailable entries. The test withholds the receipts directly.
- **Cost:** none.
- **Test:** `a_timeout_of_a_read_of_receipts_is_no_unknown_outcome` in `crates/operator/client/tests/client/quorum.rs`
