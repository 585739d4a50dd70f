# After an overload, a gateway that withholds an epoch change costs a robot 20 s

- **Status:** fixed
- **Found by:** the deterministic simulation, in 1 of 20,000 seeds.
- **Symptom:** An epoch changed during a short overload, and the robot's first gateway withheld one fragment. The robot had no lease for 20 s on an idle radio.
- **Cause:** In an overload the first gateway has 20 s before a second copy is downloaded, and that wait outlasted the overload.
- **Fix:** Once the robot sheds nothing, the wait ends 5 s after the download began. During a lasting overload a lying gateway still costs 20 s, by design.
- **Test:** `second_copy_of_an_epoch_change_waits_less_once_the_overload_has_ended` in `crates/robot/robot/src/transfer.rs`.
