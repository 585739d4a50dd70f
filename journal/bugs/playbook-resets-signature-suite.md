# The playbooks ignore a cluster's signature suite

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** The playbooks [recover a cluster](../../docs/backups.md#recover-a-lost-cluster), and
  [set up a lost replica's new host](../../docs/deployment.md#create-the-cluster), also for a cluster that was created by hand.
- **Symptom:** `recover.yml` exited with 0 and replaced a cluster with `fn-dsa-512` by one with `ml-dsa-44`, whose attestations are 3.6 times as large.
  That can overload a radio that was sized for the former. For a new host, `deploy.yml` generated keys that `cluster replace-replica` rejected.
- **Cause:** `deploy/ansible/deploy.yml` ran `qlease keygen replica` without `--suite`.
- **Fix:** It passes the suite of the control machine's trust bundle, or during a recovery that of the lost cluster's. A first cluster gets the default.
- **Cost:** None.
- **Test:** `testing/system/test_recovery_playbook.py` covers the recovery. The replacement of a host
  was run once before the fix and once after it, and has no test with this suite in CI.
