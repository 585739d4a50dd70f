# `decision resend` reversed a later reinstatement without asking

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Symptom:** a reinstatement was signed before a saved revocation, but applied after it. The resend revoked the robot without a
  question.
- **Cause:** the two were ordered by their authors' clocks.
- **Fix:** a saved change keeps the versions of its preview, or without a quorum the highest log sequence that the client had seen.
  A reinstatement beyond them needs confirmation if the change only repeats the revocation that it lifted. A first fix asked about
  all trust of the previous 24 hours, which [held revocations back](earlier-admission-holds-saved-revocation.md).
- **Not changed:** the check runs once before each attempt. A reinstatement that is concurrent with the attempt, or that the three
  reachable replicas have not seen, loses to the revocation, as R5 orders. Replicas that hold a revocation commit it whatever the
  client then finds.
- **Cost:** a revocation without a quorum can wait for a confirmation that hindsight shows to be needless. A reinstatement
  writes one small file.
- **Test:** `testing/system/test_saved_decisions.py`, and `processes.rs` and `saved.rs` in
  `crates/operator/client/tests/client`.
