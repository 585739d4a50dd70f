# An offline backup counts a directory that has lost its progress record

- **Status:** fixed
- **Found by:** a model that wrote none of the code, as a lead.
- **Promise:** A backup from data directories names each damaged one (`docs/backups.md`).
- **Symptom:** Of three directories, only one had a revocation. It lost the end of its commit log and `progress.marks`. The backup
  lacked the revocation, reported no problem, and called itself complete.
- **Cause:** `StoredLog` took a missing record for the height 0, whereas a replica takes it for damage.
- **Fix:** Such a directory supplies its decisions, but does not count. One of 0.3.0, which never had the file, still counts.
- **Cost:** An intact directory that was copied without the file does not count either.
- **Runs:** 1 of 1, and 0 of 1 with `--control` (the file stays).
- **Test:** `testing/system/test_recovery.py`.
