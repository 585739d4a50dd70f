# `recover.yml` failed on a backup that preceded a replacement

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Symptom:** a valid backup of an earlier epoch ended the run, although three disks were intact.
- **Cause:** `fleet` held only the newest trust bundle, which cannot authenticate an earlier epoch.
- **Fix:** verification now tells such a backup from one of another cluster. The playbook skips it, because any log that the bundle
  authenticates is longer. Without disks, `qlease_backup_trust_bundle_file` names an earlier bundle.
- **Cost:** nothing measurable.
- **Tests:** `testing/system/test_recovery_playbook.py`, and `testing/system/test_recovery_playbook.py`.
