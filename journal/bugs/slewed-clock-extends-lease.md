# A slewed clock extended a lease

- **Status:** fixed
- **Found by:** A review of the code against chrony's manual.
- **Symptom:** An agent whose clocks lost 10%, the limit of Linux, used a 3 s lease for 3.25 s after it was cut off.
- **Cause:** Slew corrected the bound on true time, but not the deadlines that were already fixed on `CLOCK_BOOTTIME`.
- **Fix:** The core advances the deadlines of the lease and of all key proofs by each loss, and the agent reads the slew
  before each answer. The library subtracts any loss of 5 ms or more since its last update, which covers a frozen agent.
  Deadlines on `CLOCK_MONOTONIC_RAW` would stop in suspend, and break every client.
- **Cost:** Three more vDSO clock reads for each check and each request.
- **Test:** `testing/system/test_clock_slew.py`, `r4_slew_does_not_extend_the_current_lease`,
  `r9_time_that_the_clock_loses_ends_a_key_proof_earlier` and `r4_slew_after_the_last_update_ends_every_answer_earlier`.
