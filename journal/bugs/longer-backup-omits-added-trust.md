# A longer backup does not add trust that a shorter one lacked

- **Status:** obsolete; [a restore no longer merges](../exact-restore.md), and `backup diff` lists those decisions
- **Found by:** a model, by reading during a related fix.
- **Symptom:** a longer backup that is restored over a shorter one applies its removals and new robots. It only names its later
  reinstatements, admissions, labels, operators and gateway keys, and exits with 0.
- **Cause:** `RestorePlan::create` in `crates/operator/client/src/inventory/restore/plan.rs` changes no robot that the cluster has enrolled.
- **Why it stays:** the two logs cannot show that an addition is still safe. Suppose the old cluster reinstated a robot after the shorter
  backup, and the robot is stolen after the recovery. The operator finds it revoked, and signs nothing. Both logs then equal those of a
  history without the theft, so a restore that reinstates the robot in one history does so in both. The same holds for a zone, an operator
  or a gateway key that the cluster lacks. Only a person can tell, so the restore names each.
- **Labels are no exception:** the [VDA 5050 bridge](../../docs/integrations.md) finds a vehicle by two labels. Copying those of a revoked
  robot would end the pause of its present vehicle, and copying those of an active robot can end a retired vehicle's. An operator who
  sees the right vehicle paused signs nothing, so the logs again cannot show whether a copy is safe.
- **Test:** `testing/system/test_restore.py` and `crates/operator/client/tests/client/restore.rs`.
