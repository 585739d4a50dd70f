# `decision discard` succeeded without deleting

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Symptom:** on a read-only file system it exited with 0, and the next resend revoked the robot.
- **Cause:** the error was only logged, and the directory was never synchronized.
- **Fix:** the command fails, lists only what it deleted, and synchronizes the directory.
- **Cost:** one more `fsync` after each finished removal.
- **Test:** `testing/system/test_saved_decisions.py`.
