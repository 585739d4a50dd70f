# A console revokes a robot after its rejected revocation was discarded

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** `decision discard` stops every process from sending a saved change. Only a decision that a replica already has can
  still commit.
- **Symptom:** `robot revoke AMR-1` was saved without a quorum, and later rejected because the robot is `amr-1`. `decision status`
  showed the rejection, and `decision discard` exited with 0. A disconnected console reconnected 13 s later, signed a new decision
  for `amr-1`, and revoked it.
- **Cause:** `resolve_deleted_files` in `crates/operator/client/src/change/saved.rs` takes a deleted file whose decision is in the
  log for one that another process finished, and forgets the path. `verify_revoked_ids` in `change.rs` then signs the corrections
  without a file, so nothing stops them. The blocks of `--block-unknown` take the same path.
- **Fix:** the corrections depend on a file of the change even after its deletion. If no file remains, they are looked up in the log,
  and count as discarded if they are absent.
- **Cost:** one more read for each such correction.
- **Runs:** 3 of 3 with a console, 0 of 2 without. Release 0.3.0 also shows it.
- **Test:** `testing/system/test_console_submission.py`, and `crates/operator/client/tests/client/saved.rs`
