# A gateway outage delayed reloads

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** A lower conservative speed took up to 2.3 s to apply, instead of 1 s.
- **Cause:** One loop searched for the robot's site and then examined the files.
- **Fix:** The files are watched during the search, and a valid change cancels it.
- **Cost:** A cancelled lookup is repeated at its next scheduled time.
- **Test:** `testing/system/test_agent_files.py`.
