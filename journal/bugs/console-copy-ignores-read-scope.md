# The console's copy did not follow what its key can read

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** After `--read-all-sites`, searches still omitted the other sites' robots. A robot that moved to an unreadable site stayed listed if its decision also changed a readable one.
- **Cause:** The copy reads only the robots that the readable log names.
- **Fix:** It reads all robots again after a change of an operator's limits, and if a site has more members in the copy than the replicas count.
- **Test:** `test_console_follows_what_its_limited_key_can_read` in `testing/system/test_operator_limits.py`.
