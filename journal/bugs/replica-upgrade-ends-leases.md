# A rolling upgrade of the replicas ends every lease

- **Status:** fixed
- **Found by:** the project's own measurement of an upgrade from 0.4.0, before the release.
- **Symptom:** From the third upgraded replica on, no robot had a lease until its site's gateways were upgraded.
- **Cause:** The feed protocol had changed, and the upgrade procedure had not.
- **Fix:** [All replicas but one restart together with the gateways and agents](../upgrade-order.md#from-040).
- **Tests:** `test_fleet_upgrades_with_one_slowdown` in `testing/system/test_upgrade.py`, and `.ci/check-cell-playbooks`.
