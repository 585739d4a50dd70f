# One late sync makes a gateway defer a robot's certificates for up to an hour

- **Status:** fixed
- **Found by:** the deterministic simulation, before any release had admission.
- **Symptom:** After a fault had ended, robots got no certificate from their gateway, and no refusal.
- **Cause:** A sync's timestamp wrapped after 6.5 s. So one that arrived 3.3 to 6.5 s late looked early, and became the lowest uplink delay. Every later
  sync then seemed to have waited for up to 3.2 s, an error that only shrank by 1 ms a second. A robot whose clock lost time had the same effect.
- **Fix:** The timestamp has 32 bits, which costs 0.6 µs of airtime a sync. A constant delay that the robot's own round trips contradict for 4 s is discarded.
- **Failed attempt:** Discarding varying delays too hid real queues. On a twentieth of the channel, robots then lacked a lease for 6 to 9% of the time instead of 3%.
- **Test:** `one_late_sync_does_not_make_the_next_look_late` and `robot_whose_clock_has_lost_time_stops_shedding` in `crates/server/gateway/tests/core/shedding.rs`.
