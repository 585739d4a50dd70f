# A site recovers late from a stall (K15)

- **Status:** not reproduced
- **Found by:** the project's own measurements, with 1,984 gateways ([stall at scale](../stall-at-scale.md)).
- **Symptom:** One site took 3.3 s instead of 1.5 to recover from a 3 s stall. With 1,000,000 robots, 14 of 992 sites missed P5 in a burst.
- **Attempt:** 66 runs of one site with 138 robots, each with three revocations in the last 350 ms before the stall and a burst afterwards.
  Six had real processes, 12 had intercontinental round trips, and 24 had two proposers that censored, delayed or withheld. Recovery took
  840 to 1,190 ms, and the burst's renewal p99 was at most 153 ms.
- **Limit of the attempt:** It refutes nothing, because it lacks the load of 1,984 gateways, which one machine cannot carry.
- **Test:** `stall_causes_no_renewal_storm` holds the target for one site.
