# Offline verification accepts a copied lease

- **Status:** open
- **Found by:** a model that wrote none of the code, by comparing documents.
- **Symptom:** `lease verify` and `LeaseVerifier` accept an unexpired lease from anybody, although a lease should be useless without the robot's key.
- **Cause:** Their only input from the robot is the lease, which is public.
- **Fix:** None is possible in this interface: a copy has the holder's bytes. A proof of the key needs a further exchange, which a challenge provides.
  Requiring one would break `lease fetch` followed by `lease verify`.
- **Test:** `copied_lease_is_rejected_without_the_key_of_its_robot` in `crates/qlease/tests/cli/lease.rs`, expected to fail.
