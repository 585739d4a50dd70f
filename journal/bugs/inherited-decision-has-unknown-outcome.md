# `decision status` never resolves an inherited decision

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** After a restore it exited with 4 for each applied decision that followed a key rotation. After a restore without the log it
  said only that the decision is not in the log. `audit list` named no author for the restore's entries.
- **Cause:** A receipt names its decision's epoch, which the new cluster does not have.
- **Fix:** A decision of the backup needs no receipt. Without the log, the error says that the decision may have been applied.
- **Test:** `testing/system/test_restore_follow_up.py`
