# Reading the audit log waited for stopped replicas

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Symptom:** with replicas 0 and 1 down, `decision resend` took 600 ms for each entry of a robot's history before it sent a revocation.
- **Cause:** each read of the log asked replica 0 first, and waited 300 ms for each replica in turn, even without a connection.
- **Fix:** the client asks connected replicas first, and remembers the one that last supplied a page, so a silent replica costs one delay in all.
- **Cost:** nothing measurable; seven replica IDs are sorted for each page.
- **Tests:** `testing/system/test_saved_decisions.py`, and
  `log_reads_start_at_the_replica_that_supplied_the_last_page` in `crates/operator/client/tests/client/saved.rs`.
