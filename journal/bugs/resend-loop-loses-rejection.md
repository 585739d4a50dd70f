# The resend loop ends with 0 although a revocation was rejected

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** ["Run `qlease decision resend` until the exit code is not 4"](../../docs/runbook.md#a-robot-is-compromised), and 0 means success.
- **Symptom:** One of two saved revocations had a mistyped ID. The link failed after its rejection and before the other's acknowledgement.
  The exit codes were 4 and then 0, and the intended robot stayed active. Only the first run's output named the ID.
- **Cause:** `resend_pending_decisions` in `crates/qlease/src/commands/client/pending.rs` deletes a rejected change even if another change's
  unknown outcome determines the exit code.
- **Runs:** 3 of 3, and 0 of 2 with `--control` (no link failure, exit code 3).
- **Fix:** Only a resend that does not exit with 4 deletes rejected changes.
- **Cost:** Each run of the loop names the rejection.
- **Test:** `testing/system/test_saved_decisions.py`.
