# A withholding gateway slows robots on a dense access point

- **Status:** fixed
- **Found by:** the project's own measurements.
- **Symptom:** Four of seeds 1 to 12 exceeded 0.01% degraded time before the burst, with up to 0.063%.
- **Cause:** In the traced runs, the failover coincided with the certificate downloads after a site change. Three mistakes added to that:
  - Robots advanced their renewals to keep a margin for roaming gaps, which concentrated the downloads. One delivery without a queue
    permitted that, even on a busy access point, and nothing cancelled it. The phases then stayed bunched.
  - A request kept the timeout of the longest queue, up to 1.2 s, so robots stayed slow after the queue had drained.
  - A fifth of the robots still suspected the correct gateway because of an old miss, and ignored retransmissions through it.
- **First fix:** Partial. The margin is kept by an additional renewal, which leaves the phase alone and which congestion cancels. A timeout
  shrinks with the round trip. A contact's retransmission through a suspected gateway counts as one of the two misses of the way back.
  What remains is the channel's capacity. These are means of degraded time in percent, in 6 s with three revocations from 0.5 s, on seeds
  1 to 18. Those seeds also guided the design.

  | Withholding starts at | Before | After |
  |---|--:|--:|
  | 0 s | 0.065 | 0.0035 |
  | 1 s, during the downloads | 4.4 | 0.88 |

  The test's own scenario still misses on two of the unused seeds 101 to 112, with 0.012 and 0.047%. `early-contacts` passes on all twelve.

- **Failed attempts:**

  | Attempt | Result |
  |---|---|
  | Advancing by a random time, or by the maximum | 0.14 and 0.55 in the first row, on 12 seeds |
  | Advancing the phase only at the last moment | Phases still bunched: 5.7% on seed 5023 of `crowded-zone` |
  | Each delivery behind a queue cancels the margin for 1 s | 0.09 in the second row, but jitter then ended leases, and `early-contacts` missed on six of 18 seeds |
  | Refreshing more proofs in each batch, a lower limit on the spacing, a faster estimator, a later second download, repeating a request at once for a missing grant | No gain beyond the noise in 330 runs with random settings |

- **Cost:** In a burst of revocations, an uncongested access point needs up to a fifth more airtime: 27% of the channel instead of 25% in
  `early-contacts`. One seed of `thin-uplink` needed 25% instead of 19%. On a congested one, leases have less margin for roaming gaps: in
  `jitter`, time without a lease rose from 0.017 to 0.026% over ten seeds. The format is unchanged.
- **Fix:** [The sync](../sync-exchange.md). Only half of the robots use the faulty gateway, and each gets its whole inbox from the other. On seeds 4 to 27, the
  worst burst has 0.046% degraded time.
- **Test:** `gateway_that_starts_withholding_in_an_incident_slows_no_robot` and `withholding_gateway_slows_no_robot_on_many_seeds` in
  `testing/chaos/tests/scenarios/field.rs`, on seeds 4 to 40.
