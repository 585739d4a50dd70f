# A replica reports a repaired audit log, but cannot start again

- **Found by** a model that wrote none of the code.
- **Promise:** *ready* means that another replica may now fail. A damaged audit entry is fetched again, and any other damage ends
  the process (`docs/protocol/replica.md`).
- **Symptom:** the first 4 KiB of a running replica's last audit segment were zeroed. The replica fetched the entries, logged
  "the audit log is complete" and was ready. Its next start failed with "has an invalid header". With three such replicas, `status`
  showed seven ready, and a restart of the cluster left no quorum. Release 0.3.0 ends the process at the first read.
- **Cause:** `AuditReader` in `crates/server/replica/src/storage/audit_log.rs` keeps the open segment with its salt, so neither the
  repair nor the verification reads the header again. `AuditWriter::open` needs it.
- **Proposed fix:** after an unreadable entry, check the header of the writer's segment. Either write it again from the writer's salt
  and sync it, or end the process with the corruption error. Both also fix
  [the repeated repair](audit-repair-repeats-after-header-damage.md).
- **Runs:** 3 of 3 with the trigger, and 0 of 2 with `--control` (the same damage without the header's 24 bytes).
- **Test:** `testing/regressions/storage/repaired-replica-cannot-restart.py`.
- Status: open
