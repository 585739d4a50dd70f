# A recovery reused the backup of an abandoned run

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Symptom:** an operator interrupted `recover.yml` and started the old cluster again. A later recovery dropped the revocations made in
  between, and called itself complete.
- **Cause:** the existence of `backup.json` skipped the quorum check and the export.
- **Fix:** until the new cluster's trust bundle exists, each run checks the quorum and reads every directory again, including those that an
  earlier run moved aside. Earlier archives compete for the longest log, but only a directory that this run read without a problem counts
  toward completeness, once for each identity key that is a member at the end of that log. Data is moved only in the run that read it, and
  not if its replica has started since. A backup that is longer than the one from which the new cluster was created is refused.
- **Cost:** a resumed run exports again. Every run verifies `qlease_backup_files`. `backup create` and `backup verify` print the identity
  keys' fingerprints in JSON.
- **Tests:** `testing/system/test_recovery_playbook.py`, and `testing/system/test_recovery_playbook.py` and
  `testing/system/test_recovery_playbook.py`.
