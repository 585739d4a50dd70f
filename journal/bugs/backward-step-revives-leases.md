# A backward step of over 2 s revives earlier leases

- **Status:** fixed
- **Found by:** a model, by reading. A simulation of the replicas and the formal model then showed it.
- **Symptom:** All replicas' clocks go back 20 s. From 5 s later they sign quorum time by which the leases from before the step have not expired. A robot that
  restarts then has no site version to compare, so a lying gateway can replay those leases for the rest of the step, also after a revocation.
- **Cause:** [The wait after a step](leap-second-extends-lease.md) counted at most 2 s of it, so that a large correction would not keep robots from starting. A restart ended the wait too.
- **Fix:** A replica stores the highest time at which it attested in the current epoch. If its clock is below that, it signs no time until that attestation has expired.
  A key rotation invalidates all earlier attestations, and so ends the wait safely.
- **Cost:** After a correction by an hour, no robot can start for an hour unless an operator rotates the keys. The log and the runbook say so. An idle replica syncs `progress.marks` once a second. A full disk may refuse that write: the first version exited then, which ended all leases of an idle cluster. `renewals_write_nothing_to_disk` caught it, and allowed no write at all. Its replacement allows this one, and requires that no replica stops.
- **Remains:** A step while a replica is stopped goes unnoticed if it exceeds the downtime by less than about 1 s, and so does one on an empty disk. That replica counts as one of the two faults for the step's length.
- **Test:** `r7_no_time_that_is_signed_after_a_long_backward_step_revives_an_earlier_attestation` and `r7_key_rotation_ends_the_wait_after_a_backward_step`
  in `testing/dst`, and `spec/src/clock_step.rs`.
