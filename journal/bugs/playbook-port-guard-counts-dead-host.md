# The playbook changes the last running gateway's port if a dead host is also published

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** `deploy.yml` [keeps an address that the robots know](playbook-port-change-strands-robots.md).
- **Symptom:** A site published two gateways, of which one was dead and absent from the deployment file. `deploy.yml` changed the other's
  `port` and exited with 0. No gateway remained at an address that the robots knew.
- **Cause:** `deploy/ansible/tasks/check_gateway_addresses.yml` assumed that a published host outside the inventory keeps running.
- **Fix:** If any published host is one of the site's gateways in the inventory, one of those must have a published address.
- **Cost:** The playbook also refuses that change if the outside gateway runs. It prints the command that publishes the new address first.
- **Test:** `testing/system/test_playbooks.py`.
