# The audit log's repair appends the same entries without end

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** a damaged audit entry is fetched again, and any other damage ends the process (`docs/protocol/replica.md`).
- **Symptom:** one bit of the header of a running replica's last audit segment was flipped. Within 4 s the segment grew from 5,527
  bytes to between 0.8 and 3.6 MB. Nothing limits that but the disk and the peers' uplinks.
- **Cause:** `AuditReader::read_value` in `crates/server/replica/src/storage/audit_log.rs` reports an invalid header as an unreadable
  entry. `store_entries` in `ledger/audit_repair.rs` appends the fetched entries to that same segment, where they are unreadable too,
  and resumes the pass without a pause. The script damages the header before the first read. With two or more segments, every
  hourly pass opens the last one again, so by the code the time of the damage does not matter.
- **Fix:** that of [the failed restart](repaired-replica-cannot-restart.md). The process also ends if an entry cannot be read back
  directly after its repair, as when the segment was deleted.
- **Cost:** one read for each repair response.
- **Runs:** 3 of 3 with the trigger, and 0 of 3 with `--control` (a flipped bit in an entry).
- **Test:** `testing/system/test_replica_disks.py`.
