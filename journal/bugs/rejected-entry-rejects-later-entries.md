# A rejected entry rejects later entries for its robot

- **Status:** fixed
- **Found by:** a model that wrote none of the code, by comparing documents.
- **Symptom:** After a rejected entry, each later one of that decision that names a version of the robot fails too. R5 promises that it affects no other.
- **Cause:** `change_robots` does so on purpose. Consecutive entries expect consecutive versions, so a concurrent removal gives the second the version that it expects.
- **Failed attempt:** Without that guard the promise held, but the second entry restored a zone whose removal was acknowledged
  (`a_second_entry_cannot_adopt_the_version_of_a_concurrent_removal`). That breaks a more important part of R5.
- **Rejected:** Checking versions against the decision's start, by analysis. It would apply the second half of a change without the first, such as a
  reinstatement without its new key.
- **Fix:** under rules version 5, a later entry that expects the same version as the rejected one does not depend on it, and applies. One that
  expects the next version is the second half of a change and still fails, which R5 now says.
- **Test:** `a_rejected_entry_does_not_affect_a_later_entry_for_its_robot` in `crates/protocol/registry/tests/registry/ordering.rs`.
