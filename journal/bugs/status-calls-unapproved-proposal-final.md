# `decision status` said that a proposal with too few approvals can never commit

- **Status:** fixed
- **Found by:** a model, by reading during a related fix.
- **Symptom:** After a submission with too few approvals, the command said "no replica can commit it". The same digest committed after a
  further approval.
- **Cause:** The client recorded every rejection as final under the digest, which excludes the approvals.
- **Fix:** A rejection for too few approvals, or for a missing approval by the author, has its own record and message. The exit code stays
  3, because that submission was refused.
- **Cost:** 0.3.0 ignores the new record. A record that 0.3.0 wrote keeps the old message.
- **Test:** `apply_proposal` in `crates/qlease/tests/cli/administration.rs`.
