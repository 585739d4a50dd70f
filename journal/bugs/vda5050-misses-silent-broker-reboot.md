# After a power loss of the broker's host, a revoked vehicle can drive for a minute

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** The bridge sends a new `startPause` if the vehicle resumes or the broker restarts, and logs an error if no state
  confirms the pause within 10 s (CL25, CL26).
- **Symptom:** A revoked vehicle has confirmed its pause. The broker's host then restarts without closing its connections, and the
  vehicle reconnects and resumes. It got its next `startPause` after 59 s, and the bridge logged no error.
- **Cause:** `main` in `integrations/vda5050/qlease_vda5050/main.py` leaves the MQTT keepalive at Paho's 60 s. While all pauses are
  confirmed, the bridge sends nothing else, so it stays on the dead connection without subscriptions.
- **Fix:** The keepalive is 4 s.
- **Cost:** One ping every 4 s. A broker that is silent for 8 s causes a reconnection, and a new `startPause` for each vehicle.
- **Test:** `testing/system/test_vda5050.py`.
