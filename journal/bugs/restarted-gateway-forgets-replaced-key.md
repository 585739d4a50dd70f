# A restarted gateway trusts a replaced replica's keys again

- **Status:** fixed
- **Found by:** a model that wrote none of the code, by reading.
- **Symptom:** After a replacement, a gateway that restarts without reaching a replica is back in epoch 0. Until it has fetched the change,
  the replaced key counts as a third faulty one there. Robots verify leases against their own stored bundle.
- **Cause:** A gateway wrote no file, so it started from its configured trust bundle. So did an agent whose disk was full.
- **Fix:** A task stores each verified bundle in `state_directory`, in one file for each cluster, and has a default that needs no change
  of configuration. The file has a hash, because a changed digit leaves a valid bundle under which no lease is served. Failures are logged
  and raise an alert, and stop nothing. For that reason the unit does not use `StateDirectory=`, which fails the start on a read-only `/var`.
  Gateways and agents reserve 64 kB, in which they write the next bundle if the disk is full.
- **Left:** Nothing can be stored on a read-only disk, on one that was full from the start, or on a full copy-on-write file system. The reserve
  of an agent that has not yet stored a bundle lasts for one epoch. A copy in the agent's socket directory was rejected, because other users may be able to write there.
- **Cost:** About 100 kB on a gateway and 64 kB on a robot, and a test write every 30 s. A gateway that is stopped during a write serves for
  up to 10 s more. After a restart, a gateway fetches earlier epoch changes only when a robot asks for them.
- **Tests:** `testing/system/test_gateway_epochs.py` and `testing/system/test_gateway_epochs.py` in `testing/regressions/gateway`, and
  `r11_gateway_stores_one_bundle_for_each_cluster`. `.ci/check-playbook` checks the unit.
