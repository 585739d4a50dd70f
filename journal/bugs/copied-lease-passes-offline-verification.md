# Offline verification accepts a copied lease

- **Status:** fixed
- **Found by:** a model that wrote none of the code, by comparing documents.
- **Symptom:** `lease verify` and `LeaseVerifier` accept an unexpired lease from anybody, although a lease should be useless without the robot's key.
- **Cause:** Their only input from the robot is the lease, which is public.
- **Fix:** The [holder challenge](../holder-challenge.md) needs the key, and no network or wall clock. A copy has the holder's bytes, so
  `lease verify` and `verify_lease` still accept it, and the manual leaves identification to their caller.
- **Test:** `test_offline_reader_admits_only_the_holder_at_its_door` in `integrations/tests/test_detections.py`.
