# A disk that blocks for 3 s stops attestations

- **Status:** open
- **Found by:** a model that wrote none of the code, by comparing documents.
- **Symptom:** The replica attests nothing until its `fsync` returns, although a slow disk should not delay leases. Leases end only if three replicas are affected.
- **Cause:** A blocked ledger may hold revocations that it has not read, so R8 stops every site.
- **Fix:** Not attempted. For a site with a waiting revocation, none is possible beside R8. To keep the others, the replica would have to authenticate
  decisions and look up robots outside the ledger's thread.
- **Test:** `slow_disk_delays_no_attestation` in `crates/server/replica/tests/runtime.rs`, expected to fail.
