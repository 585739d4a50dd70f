# If every replica lacks an audit entry, none is ready and backups fail

- **Status:** open
- **Found by:** a model that wrote none of the code.
- **Symptom:** `status` shows no ready replica and `backup create` fails, although revocations commit.
- **Cause:** Readiness and backups need the whole log, and no peer has the entry.
- **Fix:** None: the entry is lost. [Replicas can still be replaced](lost-audit-entry-blocks-replacement.md).
- **Test:** `testing/regressions/storage/lost-audit-entry-blocks-backups.py`, expected to fail.
