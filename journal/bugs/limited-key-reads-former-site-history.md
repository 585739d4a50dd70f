# A limited key read a robot's history in another site

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** After a robot had moved into its site, a key read the authors and reasons of that robot's revocations and reinstatements in the former site.
- **Cause:** Only actions that name a site were hidden.
- **Fix:** Changes before the robot last left an unreadable site are hidden, except for revocations that still cover it, which its operator must judge before a reinstatement.
- **Test:** `test_moved_robot_brings_only_its_current_revocations_from_an_unreadable_site` in `testing/system/test_operator_limits.py`.
