# A narrow downlink ends all leases for good

- **Status:** partly fixed: open for real agents in some runs
- **Found by:** `testing/system/test_admission.py`, which was skipped for it.
- **Symptom:** Twelve agents shared 24 kbit/s with a queue of 1,500 bytes. They had a lease for 0 to 95% of the time. In virtual time they had one for
  54 to 96%, and after one change of the site for at most 5%, without recovery.
- **Cause:** The guess was that the queue cannot carry a certificate. It can, one fragment at a time, but small replies kept it full:
  1. A robot whose replies were dropped reported no round trip, which the gateway took for no delay.
  2. The gateway ended the overload after an idle second, before any report of the resumed robots could arrive.
  3. A robot backed off only after a deferral, and not after a dropped fragment. Each reply reset its timers.
  4. Timeouts made robots doubt their sessions, which added plain requests, polls, hellos and 836-byte welcomes.
  5. A quorum time measurement that took over 1.5 s started again at once, for ever.
  6. An agent without a lease looked up its gateways, and those replies took a third of the link.

  Runs agreed by the minute because all hash chains end at one instant of it, and every robot then needs a certificate.
- **Fix:** [Each of the six](../admission.md#a-second-reading).
- **Remains:** Twelve certificates take 15 s of this link, and a lease lasts 3 s. So leases lapse after a change, and return within 20 to 40 s.
  Without a change, real agents had a lease for 69, 31 and 24% of the time in three of five runs, against a limit of 80. The cause is not known.
- **Test:** `test_admission.py` is an expected failure in such a run. `narrow_downlink.rs` in the robot's tests has the link in virtual time, with a change of the site.
