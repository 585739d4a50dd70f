# deploy.yml during an interrupted recovery drops the operators

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** `recover.yml` creates a cluster with the backup's operators, and can be run again after an interruption
  (`docs/backups.md`).
- **Symptom:** `recover.yml` was interrupted after it had moved the old trust bundles aside. `deploy.yml` then exited with 0 and
  created an empty cluster from the deployment file. The repeated `recover.yml` restored the robots into it, exited with 0, and
  reported "That includes every acknowledged decision". The administrator `eva`, whom a decision had added, was missing.
- **Cause:** `deploy/ansible/tasks/inspect.yml` takes a missing `fleet/trust-bundle.toml` for a first installation.
  `qlease_has_new_cluster` in `deploy/ansible/recover.yml` accepts any other cluster as its own. Only
  `init cluster --backup` copies the operators and the timing.
- **Fix:** unless `recover.yml` runs it, `deploy.yml` refuses to create or initialize a cluster while `fleet` has a
  `lost-*/backup.json` without `restored.json` beside it.
- **Cost:** to abandon a recovery for an empty cluster, an operator must move that directory away.
- **Runs:** 2 of 2 with the trigger, and 0 of 1 with `--control` (no `deploy.yml`).
- **Test:** `testing/system/test_recovery_playbook.py`.
