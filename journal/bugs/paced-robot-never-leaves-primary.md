# After an overload, one lying gateway keeps a robot without a lease

- **Status:** fixed
- **Found by:** the deterministic simulation, in 1 of its first 3,200 seeds with a Byzantine gateway.
- **Symptom:** Both gateways had advised the robot to shed its proofs. The radio recovered, and the robot had no lease for the remaining 20 s.
- **Cause:** A paced robot sends no retries, and each scheduled renewal went to the primary gateway. That one answered and served no certificate, so the
  robot was not silent either, and never heard the other gateway's newer advice.
- **Fix:** A paced transfer that is 4 s old asks the gateways in turn. Doing so from the start would download two copies in every overload.
- **Test:** `paced_transfer_leaves_a_primary_that_serves_nothing` in `crates/robot/robot/src/transfer.rs`. A directed simulation did not reach the state in eight seeds.
