# A narrow downlink ends all leases for good

- **Status:** partly fixed: open for fewer than nine robots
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
- **Later symptom:** Real agents still had a lease for 7 to 59% of the time in all five runs that had waited for new chains, and for 88 to 99% in the 15 others.
  The wait ended before the agents had downloaded those chains, so up to twelve certificates were outstanding. A packet trace showed that they never arrived:
  1. The gateway sends a certificate's fragments as one buffer, and a byte limit on its own host drops that whole. Each summary passed, and caused the next request after 20 ms.
  2. An agent without a reply for 3 s changed its source port. The rejected cookie then looked like a restart, and welcomes took 30% of the link.
  3. Only small replies yield a round trip, so the gateway saw an idle link and ended the overload every 8 s.
- **Later fix:** After a failed repair a robot asks for one fragment at a time, with a backoff. A reported overload delays the change of port, which causes no hello.
  A repair by a shedding robot counts as a queue. Alternating between one fragment and all left 1 or 2 of twelve agents with a lease after 60 s.
- **Limit:** Twelve certificates take 13 s of this link, and a lease lasts 3 s, so even a perfect policy would reach only about 75% in seconds 8 to 16. In three runs,
  8 to 10 of twelve agents had a lease again after 60 s. That is a [lasting overload](radio-overload-ends-leases.md), and four times as slow as the link allows.
- **Remains:** Six agents got no certificate in 40 s, in six of six runs. A group of fewer than nine has no memory of an overload, and a full queue is steady enough to count as a longer path, so
  the advice changes with every few syncs. Their downloads then lose the summary too, and so never fall back to one fragment. A download without any reply should do that as well.
- **Test:** `test_admission.py` has twelve agents with and without outstanding certificates, and six as an expected failure. `narrow_downlink.rs` in the robot's tests has the link in virtual time.
