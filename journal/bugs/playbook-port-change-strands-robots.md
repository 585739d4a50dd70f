# Changing the port of a site's only gateway leaves its robots without leases

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** [After any change](../../docs/deployment.md#create-the-cluster) of the deployment file, repeating the playbook applies it.
  Robots [follow the published gateways](../../docs/add-robots.md#change-the-gateways).
- **Symptom:** `deploy.yml` changed the gateway's `port` and exited with 0. A running robot lost its lease and got no new one in 30 s.
  If both gateways of a site change their ports, the playbook fails instead, because it checks the other's readiness at the new port.
- **Cause:** `deploy/ansible/deploy.yml` restarts the gateway on the new port, and publishes that address only in its last play.
  A robot learns addresses only from a gateway that it knows.
- **Runs:** 3 of 3, and 0 of 2 with `--control` (a new `key_generation`). The cluster had one site.
- **Fix:** The playbook refuses to take away every address that a site's robots know, and prints the command that publishes both. Only the operator
  knows when every robot has been running.
- **Cost:** Such a change takes two runs.
- **Test:** `testing/system/test_playbooks.py`.
