# The bridge took any JSON object as a confirmation

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** A paused vehicle resumed and sent `Paused` in place of `paused`. It was neither paused again nor reported. A vehicle that connected
  22 s after its revocation and sent compressed states was reported, but got no `startPause`.
- **Cause:** `paused` is optional, and an absent `driving` counted as false. Only a decodable state restarted the transmissions to a silent vehicle.
- **Fix:** An object with neither field is undecodable. The first undecodable state restarts the transmissions.
- **Test:** `testing/system/test_vda5050.py` and `crates/proxy/vehicle/tests/vehicle/pause.rs`.
