# A pause waited for a state or a scan

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** A revoked vehicle that was out of reach for 17 s got no `startPause` when it reconnected, although its next state may be 30 s away. A proxy without
  `--state-dir` never paused a revoked vehicle that had joined without labels.
- **Cause:** Only a state restarted the transmissions, and only a scan of the broker found the topics of such a vehicle.
- **Fix:** `ONLINE` restarts them too, and the ID of a proxied robot names its topics. A retired vehicle, or one whose ID ends in a hash, still needs the scan.
- **Test:** `testing/system/test_proxy_faults.py`.
