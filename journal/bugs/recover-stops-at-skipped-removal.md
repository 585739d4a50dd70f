# `recover.yml` stops at a skipped removal

- **Status:** obsolete with the [exact restore](../exact-restore.md)
- **Found by:** a model that read the playbook.
- **Symptom:** between two runs, an operator released an ID that the backup revokes. The restore exited with 3, and the playbook stopped
  before it gave the robots the new trust bundle.
- **Cause:** the playbook treated every exit code but 0 as an incomplete restore.
- **Fix:** after exit code 3 with a summary, it saves the warnings as `skipped-removals.txt` and continues. Its last task fails while that file exists.
- **Cost:** none.
- **Test:** `testing/system/test_restore.py` and `crates/operator/client/tests/client/restore.rs`.
