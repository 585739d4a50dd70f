# A failed reload was never repeated

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** A configuration that arrived 2 s before the trust bundle that it named was never loaded.
- **Cause:** The agent reloaded only after a change of the configuration or of the previous bundle.
- **Fix:** After a failure it loads at each check, and logs only a different error.
- **Cost:** Two loads a second while the files are invalid.
- **Test:** `testing/system/test_agent_files.py`.
