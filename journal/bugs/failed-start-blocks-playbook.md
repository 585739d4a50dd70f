# After a start without a quorum, deploy.yml refuses to continue with an unchanged file

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** The playbook [does only what is missing](../../docs/deployment.md#create-the-cluster), so it also resumes an interrupted run.
- **Symptom:** `deploy.yml` started a stopped replica while two of the other three were down, and timed out on its readiness. One returned, and the replica became ready.
  The next run wanted to restart it, refused for the fault margin, and never started the site's stopped gateway.
- **Cause:** `tasks/update_service.yml` [clears the recorded revision](playbook-ignores-reverted-change.md) even if it equals `qlease_revision`.
  The running replica then counts as outdated.
- **Runs:** 2 of 2, 0 of 1 with `--control` (`systemctl` starts the replica), and 0 of 1 before that fix.
- **Fix:** Only an outdated revision is cleared.
- **Cost:** None.
- **Test:** `testing/system/test_playbooks.py`.
