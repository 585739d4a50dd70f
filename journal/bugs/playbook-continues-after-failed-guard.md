# `recover.yml` continued after its quorum check had failed

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Symptom:** with one replica's host already failed, the playbook stopped the gateways of a healthy cluster.
- **Cause:** Ansible ends a run only if all hosts of a play fail within that play.
- **Fix:** each step that later plays depend on records its success, and a play on all hosts fails every one of them without that record.
  All replicas must be reachable before any is stopped. In `deploy.yml`, the agents' play depends on the gateways' results in the same way.
- **Related:** intact replicas that are cut off from each other, or still fetching the audit log, are not ready. The check therefore also
  requires that a read fails (`testing/system/test_recovery_playbook.py`).
- **Cost:** three short plays on all hosts, and one read's timeout.
- **Tests:** `testing/system/test_recovery_playbook.py`, and `testing/system/test_recovery_playbook.py`.
