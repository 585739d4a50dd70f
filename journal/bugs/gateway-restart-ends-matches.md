# Restarting one of two gateways slowed robots that use detections

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** Ten real agents were limited in 10 to 16% of their checks in the 8 s after three of four restarts, and 49 in 40% for 4 s.
- **Cause:** The gateway's robots returned to it within 2 s. The others notice a restart only at their next empty sync, after up to 8 s. Until then
  the gateway cannot verify their forwarded syncs, and so does not introduce them.
- **Fix:** A robot with a pose stays on the other gateway for 10 s after its new session opens. The ten agents were then never limited.
- **Test:** `test_restart_of_one_gateway_leaves_robots_matched` in `testing/system/test_detections.py`.
