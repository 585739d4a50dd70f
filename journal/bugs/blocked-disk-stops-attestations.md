# A disk that blocks for 3 s stops attestations

- **Status:** fixed
- **Found by:** a model that wrote none of the code, by comparing documents.
- **Symptom:** The replica attested nothing until its `fsync` returned, although a slow disk should not delay leases. Three such replicas ended all leases.
- **Cause:** A blocked ledger may hold revocations that it has not read, so R8 stopped every site.
- **Fix:** The attester [finds the sites of unread revocations](../blocked-ledger.md) in its own grant tables, and stops only those.
- **Tried before:** The network threads noted each frame that could be a revocation, and the attester stopped all sites 3 s after the oldest.
  The strict variant also counted peers' announcements and unread senders. Each cell is one run of 100 robots in two sites for 19 s, with three blocked replicas.

  | Case | Unchanged | Strict | Only urgent decisions |
  |---|--:|--:|--:|
  | Blocked for 7 s: robot-time without a lease | 6.7% | 0% | 0% |
  | Blocked for 16 s | 55.5% | 18.2% | 0% |
  | Blocked for 10 s, with a revocation after 1 s | 24.0% | 19.7% | 19.7% |

- **Test:** `slow_disk_delays_no_attestation_and_no_repair` and `r8_replica_blocked_in_fsync_stops_only_the_site_of_a_revocation_and_resumes` in
  `crates/server/replica/tests/runtime.rs`. The second replaces a test that required the stop without any revocation.
