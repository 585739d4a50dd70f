# A repeated restore listed no unconfirmed robot

- **Found by** a model that wrote none of the code.
- **Symptom:** the second run wrote an empty file while every robot still awaited confirmation.
- **Cause:** the list held only the robots that the run itself enrolled.
- **Fix:** it also holds each robot that is active in the backup and whose only revocation is a restore's.
- **Cost:** a repeated restore reads those revocations.
- **Tests:** `testing/regressions/recovery/repeated-restore-writes-empty-list.py`, and
  `a_repeated_restore_lists_each_unconfirmed_robot_and_adds_to_the_same_change`.
