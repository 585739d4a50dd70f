# A proxy that reached no gateway did not yield to its standby

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** With only the active proxy's UDP traffic dropped, all its vehicles stayed untrusted, and `/readyz` succeeded.
- **Cause:** The election and the readiness required only that a gateway's address was known.
- **Fix:** Each proxy sends every gateway a small request twice a second, and a core's renewal counts as an answer too. After 3 s without one, the proxy is not ready, and
  claims nothing while another proxy's heartbeat has an answer. If none has, the roles stay, so an outage of all gateways replaces no core and ends no advisory limit.
- **Limit:** Any answer counts, also that of a gateway which serves no lease.
- **Test:** `testing/system/test_proxy_operations.py`, and `crates/proxy/vehicle/tests/vehicle/election.rs`.
