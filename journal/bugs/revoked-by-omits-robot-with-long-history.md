# `--revoked-by` silently omits robots with more than eight revocations

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** `--revoked-by` selects the robots that the revocation covers, a read reflects every acknowledged decision, and a robot
  that stays revoked is listed.
- **Symptom:** one decision revokes two robots. It is the first robot's ninth revocation, and 200 more follow. `robot list --revoked-by` then prints
  only the second robot, and `robot retire --revoked-by` retires only that one. Both exit with 0, without a warning. If it is the eighth
  revocation, both robots are selected. The later entries can belong to other robots: with 1,900 robots under about 13 revocations each, a ninth one selected nothing.
- **Cause:** the state records eight revocations of a robot. `add_logged_revocations` in the client's `revocations.rs` finds the others in the log,
  but reads at most 200 entries for all robots together. `filter_by_revocation` in `selection.rs` ignores `has_unrecorded`, so it treats an unread
  revocation as absent. `get_revocations` also discards `LogUnavailable`, which should have the same effect; that was not run.
- **Fix:** `--revoked-by` reads those robots' histories back to their last reinstatement, and fails without the log.
- **Cost:** One read for each revocation of a selectable robot with over eight. `--site` or IDs narrow that.
- **Test:** `testing/system/test_selection.py`.
