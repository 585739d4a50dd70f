# `recover.yml` failed on a data directory that is a mount point

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Symptom:** the layout that the manual recommends made every run fail, after the services were disabled.
- **Cause:** the playbook renamed the directory.
- **Fix:** for a mount point or a symbolic link, it hard-links the files into a subdirectory and then unlinks them, so an interruption
  always leaves one complete copy.
- **Cost:** the old data occupies that file system until the operator deletes it.
- **Tests:** `testing/system/test_recovery_playbook.py`, and `testing/system/test_recovery_playbook.py`.
