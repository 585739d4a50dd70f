# `deploy.yml` gave a replaced replica an older trust bundle

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Symptom:** after the manual's replacement, the next run left that replica unable to start.
- **Cause:** the copy compared only the cluster ID, and the configuration was validated only when it changed.
- **Fix:** no playbook replaces a bundle of a later epoch, on servers or robots, and every restart follows a validation.
- **Cost:** two more commands for each restarted server.
- **Tests:** `testing/system/test_playbooks.py`.
