# A disk that blocks for 3 s stops attestations

- **Status:** open
- **Found by:** a model that wrote none of the code, by comparing documents.
- **Symptom:** The replica attests nothing until its `fsync` returns, although a slow disk should not delay leases. Leases end only if three replicas are affected.
- **Cause:** A blocked ledger may hold revocations that it has not read, so R8 stops every site.
- **Fix:** None. For a site with a waiting revocation, none is possible beside R8. To keep the others, the replica would have to authenticate
  decisions and look up robots outside the ledger's thread.
- **Tried:** The network threads noted each frame that could be a revocation, and the attester stopped 3 s after the oldest such frame instead of 3 s after the ledger's last step.
  The strict variant counted urgent decisions, unknown digests from peers, transfer segments, and a peer or operator that its quota keeps unread. The lenient one counted only urgent decisions.
  `qlease-chaos` ran 100 robots in two sites for 19 s, and an admission blocked three replicas in `slow_sync`. Each cell is one run.

  | Case | Unchanged | Strict | Lenient |
  |---|--:|--:|--:|
  | Blocked for 7 s: robot-time without a lease | 6.7% | 0% | 0% |
  | Blocked for 16 s | 55.5% | 18.2% | 0% |
  | Blocked for 10 s, with a revocation after 1 s | 24.0% | 19.7% | 19.7% |
  | Trust in that robot after the submission | 4.8 s | 5.8 s | 5.8 s |

  No run violated P1 to P4, but neither variant was kept. One revocation still stops both sites, and the reference workload removes trust about every 3 s.
  The strict variant also stops during a long block without a revocation. The lenient one weakens R8 by its design, because it ignores a revocation that a peer
  announces or that waits behind a full quota. No run showed that. Both contradict the documented stop after 3 s, which `r8_replica_blocked_in_fsync_stops_attesting_and_resumes` requires.
- **Not built:** A blocked replica could keep attesting a site while three peers' heartbeats say that it is not overdue, because one of them is correct and reads its revocations.
  That would keep the other sites. But a revocation that reached only the blocked replicas would stop nothing, which also weakens R8, and storage that all replicas share leaves no such peer.
- **Test:** `slow_disk_delays_no_attestation` in `crates/server/replica/tests/runtime.rs`, expected to fail.
