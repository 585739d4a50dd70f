# A backward step of all replicas' clocks slows robots for three times its length

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** robots return to normal speed by themselves once leases arrive. [The earlier fix](corrected-replica-clocks-slow-robots.md)
  was meant to slow robots with correct clocks only for the step plus a few seconds.
- **Symptom:** the replicas' clocks go back 20 s to the correct time. Four agents with correct clocks report `no_quorum` until 20 s after the step,
  `expired_on_arrival` until 44 s, and `no_key_proof` for each other until 64 s. If their site changes every 2 s, they recover after 45 s.
  Agents that restart after the step recover after 21 s.
- **Cause:** three waits, each as long as the step, follow each other.
  1. A gateway sends a lease of the same site version only if its expiry is later, so `detect_backward_step` sees no lease until the replicas' clocks
     regain their old value.
  2. `detect_backward_step` derives `pre_step_expiry` from the upper bound at that moment, which has advanced by the step in the meantime.
  3. The measurement lowers each robot's proof times by the step. `handle_proof` in `peer/receive.rs` refuses them until they exceed
     `mailbox.proof_time`, which the robots raised on their old bounds until the measurement.
- **Fix:** The second wait [is gone](corrected-replica-clocks-slow-robots.md). A held proof that is later than the upper bound no longer blocks newer ones.
  The first wait remains: P3 needs the leases from before the step to expire.
- **Test:** `testing/system/test_clock_steps.py`
