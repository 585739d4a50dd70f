# A restarted gateway trusts a replaced replica's keys again (K8)

- **Status:** open
- **Found by:** a model that wrote none of the code, by reading.
- **Symptom:** After a replacement, a gateway that restarts without reaching a replica is back in epoch 0. Until it has fetched the change,
  the replaced key counts as a third faulty one there. Robots verify leases against their own stored bundle.
- **Cause:** A gateway writes no file, so it starts from its configured trust bundle.
- **Fix:** Not attempted. It needs a state directory in the configuration, the service unit and the playbooks. The metric
  `qlease_gateway_epoch` was 0 until a replica had answered, whatever the bundle; it now starts at the configured epoch.
- **Test:** `testing/regressions/gateway/restarted-gateway-forgets-replaced-key.py`, expected to fail.
