# A backup replaces a file with decisions that it lacks

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** `backup create` exited with 0 after replacing a whole log by a state, by the log of an older data directory, or by that of a
  restored cluster. A scheduled job with a fixed file name thus deleted the revocations that a restore had missed.
- **Cause:** Any archive could replace any other.
- **Fix:** A file of the same cluster or of an ancestor is replaced only by one that has all its decisions.
- **Test:** `testing/system/test_restore_follow_up.py`
