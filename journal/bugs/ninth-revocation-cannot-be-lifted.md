# A robot with ten revocations stays revoked after the all-clear of each

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** `--revoked-by` [lifts one revocation](../../docs/cli.md#reinstating), and only those of version 0.1 need `--all-revocations`.
- **Symptom:** After ten revocations of one robot, lifting the first eight succeeds. The ninth and tenth are previewed and submitted, but rejected
  with exit code 3, also when both are named together. The error does not mention `--all-revocations`.
- **Cause:** The state records eight revocations. `plan_reinstatement` in `crates/operator/client/src/plan/reinstatement.rs` plans `LiftRevocation`
  for those that it found only in the log, which replicas reject. It plans `Reinstate` only if a single one remains.
- **Fix:** A command that names all remaining revocations reinstates the robot. To lift one of them alone, replicas would need new rules.
- **Cost:** None.
- **Final fix:** under rules version 5, [any revocation can be lifted](../robot-facts.md).
- **Test:** `test_each_of_ten_revocations_is_lifted_alone` in `testing/system/test_resend.py`.
