# A backup from data directories does not record when it ends

- **Status:** open
- **Found by:** a model, by reading during a related fix.
- **Symptom:** Its restore cannot say from which time on revocations are missing. The same holds for a backup of 0.3.0.
- **Cause:** No block records a time, and [an author's clock can be wrong](backup-time-hides-later-revocation.md).
- **Fix:** Not attempted. The restore says that the time is unknown.
- **Test:** `testing/regressions/recovery/offline-backup-lacks-end-time.py`, expected to fail.
