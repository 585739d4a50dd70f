# A retirement of revoked robots retired a reinstated one

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** A preview of retiring status `revoked` matched one robot. The robot was reinstated, and signing the preview
  then retired it for good.
- **Cause:** `Retire` has no precondition, and the cluster's guard against retiring active robots applies only to decisions
  that retire several. An import's retired rows had the same gap.
- **Fix:** Rules version 4 adds `RetireInactive`, which names a version and never applies to an active robot. Clients use it
  for every robot that was not active in the preview, and for imports. Reading the robot again before signing was rejected,
  because a reinstatement can still commit in between. Until version 4 is active, clients send `Retire`.
- **Cost:** A new rules version: once it is active, replicas cannot be downgraded, and earlier clients cannot read the rules
  version or the audit log. `testing/upgrade/run` passed from 2bd63fb with both ways to activate it. A retirement reads the
  rules version, and is rejected for a robot that changed in any way since the preview.
- **Test:** `testing/system/test_selection.py`;
  `crates/operator/client/tests/client/plan.rs` and `import.rs`.
