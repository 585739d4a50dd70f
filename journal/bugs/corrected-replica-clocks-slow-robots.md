# Robots stay slow for minutes after all replicas' clocks step back

- **Status:** open
- **Found by:** a model that wrote none of the code.
- **Promise:** robots return to normal speed by themselves once leases arrive (LG9), and R7 allows for a backward step such as a leap second.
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
- **Proposed fix:** measure again, with the existing backoff, when successive new leases have issue times far below the lower bound.
- **Test:** `testing/regressions/gateway/corrected-replica-clocks-slow-robots.py`, expected to fail. It has the first case.
