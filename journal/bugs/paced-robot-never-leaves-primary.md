# After an overload, one lying gateway keeps a robot without a lease

- **Status:** fixed
- **Found by:** the deterministic simulation, in 1 of its first 3,200 seeds with a Byzantine gateway.
- **Symptom:** Both gateways had advised the robot to shed its proofs. The radio recovered, and the robot had no lease for the remaining 20 s.
- **Cause:** A paced robot sends no retries, and each scheduled renewal went to the primary gateway. That one answered and served no certificate, so the
  robot was not silent either, and never heard the other gateway's newer advice.
- **Fix:** A paced transfer asks the gateways in turn once the primary has reported no overload for 10 s.
- **Failed attempt:** Doing so for every transfer that is 4 s old. That age is normal in an overload, and two copies then competed: on a twentieth of the radio, the time
  without a lease rose from 1.9 to 3.5% over 18 seeds.
- **Test:** `paced_transfer_leaves_a_primary_that_serves_nothing` in `crates/robot/robot/src/transfer.rs`. A directed simulation did not reach the state in eight seeds.
