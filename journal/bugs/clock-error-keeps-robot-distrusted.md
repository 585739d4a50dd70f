# A forward step of the monotonic clock ended trust in a robot for good

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** Neighbours rejected its key proofs even after its next quorum time.
- **Cause:** The step raised the lower bound on true time, which dates key proofs, and nothing lowered it.
- **Fix:** That of [shared-clock-step-ends-peer-trust](shared-clock-step-ends-peer-trust.md): a measurement replaces a lower
  bound that it contradicts.
- **Cost:** Nothing: a lower bound that falls only shortens the robot's own proofs.
- **Test:** `r7_measurement_corrects_both_bounds_after_a_forward_step_of_the_monotonic_clock`. It was not repeated on real
  processes.
