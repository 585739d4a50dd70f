# `status` says that robots slow down during a partition, but they keep their leases

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** "With fewer than five replicas that attest and reach each other, every lease expires within 3 s. Robots slow down and trust no peer",
  and reads fail (`docs/runbook.md`).
- **Symptom:** the replicas are partitioned into four and three, and gateways and operators still reach all. `status` exits with 5 and prints
  "0 of 7 replicas are known to be ready, 5 needed; robots slow down". After 10 s, four agents still trust each other at full speed, and reads succeed.
  An operator can therefore believe that a suspect robot is already distrusted. No lease is wrong, and R8 still stops the site of a submitted revocation.
- **Cause:** readiness needs four connected peers, but attesting does not (`docs/protocol/replica.md`). The message in `commands/doctor/health.rs` and the
  runbook take one for the other.
- **Fix:** if five replicas attest without a quorum, `status` and `doctor` say that leases and peer trust can continue, and count the sites
  with an overdue revocation. The runbook, the console's banner and `QleaseQuorumLost` made the same claim, and now state the condition.
- **Cost:** none. The exit codes are unchanged.
- **Test:** `testing/system/test_replica_links.py`
