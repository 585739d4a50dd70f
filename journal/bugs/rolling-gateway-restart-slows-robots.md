# A rolling restart of gateways slowed robots

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** Restarting each gateway as soon as the other was ready gave `no_key_proof` for up to 0.9 s.
- **Cause:** A gateway was ready with its first certificate, but robots need up to 10 s to notice the restart and open the
  sessions that carry key proofs.
- **Fix:** `/readyz` also waits until every robot with a grant has a session, or for 10 s. Leases are served meanwhile.
- **Cost:** A restart takes up to 10 s longer to report readiness.
- **Test:** `testing/system/test_gateway_changes.py` and
  `recovery_ends_with_the_last_session_or_the_timeout`.
