# A stale manifest left a gap in an audit log that counted as complete

- **Status:** fixed

**Found by** a model that wrote none of the code.

**Symptom.** A replica fetched the audit log from one lagging and two rolled-back peers. It reported a complete log, but a backup from its
directory failed at a missing entry.

**Cause.** The end of a download set the flag, whatever the manifest had covered.

**Fix.** A manifest must reach the height at which the download began. Only `AuditVerifier` sets the flag, after it has followed the hash chain from
genesis to the head in the state. It also runs on complete logs, so a gap from an earlier release is found and filled.

**Cost.** The ledger's thread hashes 512 KiB every 250 ms during a pass, which takes about 2 ms by estimate. A pass follows each start, and repeats an hour after it ends.

**Tests.** `testing/system/test_replica_links.py`, and `missing_or_false_entry_of_a_complete_log_is_fetched_again` in the simulation.
