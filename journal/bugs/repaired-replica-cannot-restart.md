# A replica reports a repaired audit log, but cannot start again

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** *ready* means that another replica may now fail. A damaged audit entry is fetched again, and any other damage ends
  the process (`docs/protocol/replica.md`).
- **Symptom:** the first 4 KiB of a running replica's last audit segment were zeroed. The replica fetched the entries, logged
  "the audit log is complete" and was ready. Its next start failed with "has an invalid header". With three such replicas, `status`
  showed seven ready, and a restart of the cluster left no quorum. Release 0.3.0 ends the process at the first read.
- **Cause:** `AuditReader` in `crates/server/replica/src/storage/audit_log.rs` keeps the open segment with its salt, so neither the
  repair nor the verification reads the header again. `AuditWriter::open` needs it.
- **Fix:** each append to the audit log compares the segment's header with the writer's salt, and writes it again if it differs. The
  append's sync covers it. A repair is an append, so this also fixes [the repeated repair](audit-repair-repeats-after-header-damage.md).
  A header that is damaged after the last append still fails the next start.
- **Cost:** one cached read of 24 bytes for each append.
- **Runs:** 3 of 3 with the trigger, and 0 of 2 with `--control` (the same damage without the header's 24 bytes).
- **Test:** `testing/system/test_replica_disks.py`.
  `an_append_repairs_the_header_of_the_audit_segment` in the replica's `tests/storage.rs` covers the storage alone.
