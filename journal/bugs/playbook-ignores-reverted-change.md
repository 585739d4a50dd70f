# The playbook does not undo a failed change after the deployment file is reverted

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** [After any change](../../docs/deployment.md#create-the-cluster) of the deployment file, `deploy.yml` does what is missing.
- **Symptom:** A firewall blocked a gateway's new port, so the run failed while it waited for readiness. With the former file, the next run
  exited with 0. The gateway kept the blocked port and served no robot. After an interrupted upgrade, a run with the former `package_file`
  likewise exited with 0 and left a replica on the new package.
- **Cause:** `deploy/ansible/tasks/update_service.yml` records the revision last, and does not clear the former one first. After a failure
  or interruption, the host has the new files and the former revision, so `qlease_is_outdated` is false for the reverted file.
- **Runs:** 3 of 3, and 0 of 2 with `--control` (no firewall).
- **Fix:** The playbook clears the record before it changes a host. The records of the time servers, the package and the running agent had the same gap.
- **Cost:** One more task for each restart.
- **Test:** `testing/system/test_playbooks.py`.
