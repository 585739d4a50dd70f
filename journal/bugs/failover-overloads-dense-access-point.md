# A gateway's failure overloads an access point with 250 robots (K12, T3)

- **Status:** open
- **Found by:** the project's own measurements.
- **Symptom:** In the 5 s after a gateway starts to delay replies or send false notices, the renewal p99 was up to 733 ms and up to 7% of
  the time was degraded.
- **Cause:** All robots repair their contacts through the other gateway at once, on a channel that is already busy.
- **Fix:** [Fixed phases and shrinking timeouts](withholding-gateway-slows-dense-site.md) do not remove it: a failover that begins with
  the downloads of a new certificate still exceeds the channel ([gateway choice](../gateway-choice.md)).
  The test of this failover asserted nothing about those 5 s. It now
  does for a dead gateway, and the test below covers every fault.
- **Test:** `dense_access_point_keeps_the_renewal_budget_during_a_failover` in `testing/chaos/tests/scenarios/field_misses.rs`, expected to
  fail.
