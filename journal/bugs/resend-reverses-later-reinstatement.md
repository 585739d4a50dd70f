# `decision resend` reversed a later reinstatement without asking

- **Found by** a model that wrote none of the code.
- **Symptom:** a reinstatement was signed before a saved revocation, but applied after it. The resend revoked the robot without a
  question.
- **Cause:** the two were ordered by their authors' clocks.
- **Fix:** a saved change keeps the versions of its preview, which order it exactly. A preview without a quorum has none. It keeps
  the highest log sequence that the client had seen, and any later entry that adds trust and was signed less than 24 hours earlier
  needs confirmation. Without that bound, an operator who seldom runs a command would be asked about nearly every robot, and the
  console would hold those revocations back. Enrolments that were signed earlier need none, because the operator named the ID.
- **Not changed:** the check runs once before each attempt. A reinstatement that is concurrent with the attempt, or that the three
  reachable replicas have not seen, loses to the revocation, as R5 orders. Replicas that hold a revocation commit it whatever the
  client then finds.
- **Cost:** a revocation without a quorum can wait for a confirmation that hindsight shows to be needless. A change that adds
  trust to an enrolled robot writes one small file.
- **Test:** `testing/regressions/submission/resend-reverses-later-reinstatement.py`, and `processes.rs` and `saved.rs` in
  `crates/operator/client/tests/client`.
