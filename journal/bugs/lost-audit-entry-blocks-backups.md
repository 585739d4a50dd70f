# If every replica lacks an audit entry, none is ready and backups fail

- **Status:** fixed for backups by [a certified state](../exact-restore.md#a-backup-without-the-log)
- **Found by:** a model that wrote none of the code.
- **Symptom:** `status` shows no ready replica and `backup create` fails, although revocations commit.
- **Cause:** Readiness and backups need the whole log, and no peer has the entry.
- **No fix is possible:** A backup holds every decision, and is verified by replaying their hash chain. The state and the next entry keep
  only hashes of the lost one. Seven damaged disks also exceed the two tolerated faults. Readiness must stay false, because it permits
  [wiping the next disk](rolling-disk-replacement-loses-audit-log.md), and a replica that is down may have the last copy.
- **Tried,** with one bit of entry 2 of 4 flipped on every replica: a full backup fails, from the cluster and from all seven directories.
  `backup create --after` an earlier backup that has the entry succeeds from the running cluster, and both files verify with all 4 decisions.
  From the directories it fails, because it replays their whole log.
- **Remedy:** Continue such a backup, or export the robots. [Replicas can still be replaced](lost-audit-entry-blocks-replacement.md).
- **Test:** `testing/system/test_restore.py` and `crates/operator/client/tests/client/restore.rs`.
