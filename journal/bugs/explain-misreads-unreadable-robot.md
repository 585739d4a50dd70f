# `robot explain` called another site's robot untrusted

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** For a key with limited sites, a trusted robot of another site was "admitted to no zone, so no peer trusts it", also in the console.
- **Cause:** Replicas omit that robot's zones, and the client read the empty set as a fact.
- **Fix:** The only finding is `unreadable_site`.
- **Test:** `test_moved_robot_brings_only_its_current_revocations_from_an_unreadable_site` in `testing/system/test_operator_limits.py`.
