# A recovery called old copies of data directories complete

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** The surviving directories were old copies, and the operator's backup was longer. `recover.yml` restored that backup as complete,
  so a robot that had been revoked after it became active.
- **Cause:** The playbook counted directories without comparing their lengths with the backup's.
- **Fix:** No directory counts if the backup is longer than all of them. The robots are then restored as revoked, for review.
- **Cost:** A backup from another disk with an unacknowledged last decision also causes that review.
- **Test:** `testing/system/test_recovery_playbook.py`.
