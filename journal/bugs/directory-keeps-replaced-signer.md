# The gateway directory kept a replaced replica's signature

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** A robot that started after a replacement rejected the directory, and lost its lease when its only known
  gateway stopped.
- **Cause:** The gateway combined signatures only when a replica sent a directory, which it does only for a new version.
- **Fix:** The gateway combines them again in each epoch.
- **Cost:** Five signature checks for each epoch.
- **Test:** `testing/system/test_gateway_changes.py`.
