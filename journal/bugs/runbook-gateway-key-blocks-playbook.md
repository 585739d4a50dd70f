# `deploy.yml` failed after the runbook's replacement of a gateway key

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Symptom:** the playbook tried to register the withdrawn key again.
- **Cause:** the runbook replaces `gateway.key`, and the playbook fetched the old `gateway.pub` beside it.
- **Fix:** each run derives `gateway.pub` from `gateway.key` with `qlease keygen gateway`, which keeps an existing private key.
- **Cost:** one more command for each gateway.
- **Tests:** `testing/system/test_playbooks.py`.
