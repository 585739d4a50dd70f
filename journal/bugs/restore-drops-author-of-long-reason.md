# A restored revocation with a long reason loses its author

- **Status:** obsolete with the [exact restore](../exact-restore.md)
- **Found by** a model that wrote none of the code.
- **Promise:** each restored revocation keeps its time, author and reason (`docs/runbook.md`).
- **Symptom:** a responder revoked a robot with a reason of 1,020 bytes. After the restore, `robot explain` named the
  restoring administrator, and the responder nowhere.
- **Cause:** `create_removal_decision` in `crates/operator/client/src/inventory/restore.rs` appends the author to the
  reason, and then truncates the result to 1,024 bytes.
- **Fix:** the reason is shortened so that the author's name fits after it.
- **Cost:** such a reason loses its last bytes, which the backup still has.
- **Runs:** 2 of 2 with the trigger, and 0 of 1 with `--control` (a reason of 100 bytes).
- **Test:** `testing/system/test_restore.py` and `crates/operator/client/tests/client/restore.rs`.
- Status: fixed
