# A backup from data directories does not record when it ends

- **Status:** fixed by block times; impossible for data that has none
- **Found by:** a model, by reading during a related fix.
- **Symptom:** Its restore cannot say from which time on revocations are missing. The same holds for a backup of 0.3.0.
- **Cause:** No block records a time, and [an author's clock can be wrong](backup-time-hides-later-revocation.md).
- **Requirement:** The backup must hold every decision that was acknowledged before the printed time. A later time makes the runbook
  reinstate a revoked robot, whereas an unknown one only costs a longer review. So the restore says that the time is unknown.
- **Tried:** The modification time of `progress.marks`, and the time of the command. Three directories were copied 10 s after their replicas
  stopped. With `cp -a` the files' time was right, but with `cp -r` it was that of the copy. Both backups counted as complete, and
  neither can show whether the replicas ran again meanwhile. So both times can be too late.
- **No fix is possible** for a file of 0.3.0, which has no such time. Nor do the commit times of one or two directories give one: the
  other five replicas can acknowledge a revocation before those two commit an earlier block.
  With three or four, every directory that acknowledged a revocation can be faulty or rolled back, and still have a recent time.
- **Fix:** A replica stores its clock in `disk-usage` every hour. If five directories count, the backup records the earliest of their
  last times. A correct one of them holds each decision that was acknowledged before it.
- **Cost:** The time can be an hour too early, which lengthens the review. None in speed or format.
- **Test:** `testing/system/test_restore.py` and `crates/operator/client/tests/client/restore.rs`.
