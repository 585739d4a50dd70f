# A leap second extended a lease by 1 s

- **Status:** fixed
- **Found by:** A review of the code against chrony's manual.
- **Symptom:** In simulation, replicas that all stepped back by 1 s signed quorum time at once. A robot that measures then
  can use a lease from before the step for 1 s longer.
- **Cause:** Peers confirm a step that all of them make, and signing resumed with attesting.
- **Fix:** A replica whose trusted clock steps back by over 100 ms signs no quorum time until the clock has passed the expiry
  of its earlier attestations. It attests as before. Only 2 s of a step count, so that correcting a large common error, which
  is outside the assumptions, does not keep robots from starting for as long. The wait is not stored, so a replica that
  restarts in it counts as one of the two faults.
- **Cost:** A robot that starts within 4 s of a leap second gets its first lease up to 4 s later.
- **Test:** `r7_no_time_that_is_signed_after_a_leap_second_revives_an_earlier_attestation`.
