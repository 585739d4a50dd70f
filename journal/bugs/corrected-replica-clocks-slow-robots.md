# Robots stay slow for minutes after all replicas' clocks step back

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** robots return to normal speed by themselves once leases arrive, and R7 allows for a backward step such as a leap second.
  The shared error is outside the clock assumption, but the slowdown begins only when all clocks are right again.
- **Symptom:** with four agents and default settings, while all seven replicas are ready:

  | Step | Result |
  |---|---|
  | The replicas go back 5 s | No robot has a lease (`expired_on_arrival`). They recover one by one, the last after 190 s. |
  | All hosts go back 1 s | Nothing for 45 s. Then admitted robots distrust each other (`no_key_proof`) for 180 s. |
  | All hosts go forward 5 s | Robots are slowed for about 0.1 s. |

  Restarting the agents ends the first case at once.
- **Cause:** only a measurement of quorum time lowers a robot's bounds, and nothing brings it forward after a backward step. `record_signed_time` in
  `renewal/clock.rs` reacts only to a signed time above the upper bound. So each robot waits for its own refresh, up to `quorum_time_interval_s` (300).
  Until then its leases count as expired, and its key proofs are postdated for every robot that has measured again. The test of
  [the earlier fix](shared-clock-step-ends-peer-trust.md) sets that interval to 5 s.
- **Fix:** a robot suspects a step when a lease's issue time and its own wall clock are both over 250 ms below its lower bound, and the wall clock
  is at most 250 ms behind that lease. It notes its upper bound plus a lease duration, which no attestation from before the step outlasts.
  Once a lease is issued after that time, and all leases in between showed the step, it measures again, with the existing backoff.
- **Safety:** the fix only schedules a measurement, and only when every earlier lease has expired on the corrected clocks too. Measuring at once would
  make those leases valid again after a step of over 2 s, which is all that the replicas wait for (R7).
- **Rejected:** a trigger on issue times alone. A congested uplink also delivers old leases, and a whole site would then fetch time certificates at once.
- **Second fix:** That left wrong wall clocks, steps under 300 ms and [a tripled wait](backward-step-triples-slowdown.md). Replicas have since stopped signing
  [a time that revives a lease](backward-step-revives-leases.md), so the robot's own wait is gone. If its leases stay 100 ms behind its lower bound for 2 s,
  it lowers that bound, which is always safe. From 250 ms it also measures. A wall clock that supports the bound prevents both, as with stale leases.
- **Cost:** one more measurement per robot after a step. A robot with a slow wall clock also measures after 2 s of stale leases, with the usual backoff.
- **Test:** `testing/system/test_clock_steps.py`, `tests/renewal/clock_steps.rs` and the unit tests of `renewal/clock.rs`.
