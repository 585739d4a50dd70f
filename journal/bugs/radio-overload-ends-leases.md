# An overloaded radio ends leases (K14, T2)

- **Status:** open
- **Found by:** the project's own measurements.
- **Symptom:** With half of the capacity that the fleet needs, robots lack a lease for 53% of the time, and 44% of the airtime is useful
  (target 80%). Both tests were ignored, so CI never ran them.
- **Cause:** Renewals, key proofs and their retransmissions share the access point's queue.
- **Fix:** Not attempted again ([congestion feedback](../congestion-feedback.md)).
- **Test:** `overload_ends_no_lease` and `overload_keeps_most_airtime_useful` in `testing/chaos/tests/scenarios/field_misses.rs`, expected
  to fail.
