# An offline backup counted a directory with a damaged last commit

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Symptom:** one flipped bit in the newest commit of the only surviving disk that held a revocation. `backup create --data-dir` reported
  `is_complete: true`, and the restore made the robot active.
- **Cause:** opening a commit log drops an invalid last frame as a torn write, and told no caller.
- **Fix:** the storage reports the drop. Such a directory can still supply the longest log, but it is named and not counted. `recover.yml`
  reads the same field.
- **Cost:** a torn write cannot be told from damage. If a power loss tears the last commit on so many disks that fewer than three
  count, the robots come back revoked until an operator confirms them.
- **Tests:** `testing/system/test_recovery.py`, and
  `a_directory_with_a_dropped_commit_supplies_its_log_but_is_not_counted`.
