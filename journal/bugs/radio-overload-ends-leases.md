# An overloaded radio ends leases (K14, T2)

- **Status:** open
- **Found by:** the project's own measurements.
- **Symptom:** With half of the capacity that the fleet needs, robots lack a lease for 53% of the time, and 44% of the airtime is useful
  (target 80%). Both tests were ignored, so CI never ran them.
- **Cause:** No timer followed a round trip through a full queue. In a trace, key proofs took 70% of the channel and renewal requests
  with their summaries 30%, mostly as probes. Robots also downloaded from both gateways, and timeouts split their proofs between both.
- **Fix:** Partial. A robot [detects a lasting overload](../../docs/protocol/airtime.md#overload). It then spaces its batches and deliveries
  by up to 1.5 s, sends none during a renewal, waits longer for replies and stays with one gateway.

  | Mean in percent | Before | After |
  |---|--:|--:|
  | Time without a lease, on the unused seeds 101 to 110 | 52 | 23 |
  | Useful airtime | 43 | 79 (71 to 87) |
  | Degraded time | 100 | 100 |
  | Time without a lease at 85% of the needed capacity (seeds 1 and 2 before, 4801 to 4803 after) | 45 | 20 |

  No policy reaches 0.1%: after the site change, 100 certificates alone fill the channel for 3 s, which is longer than a lease.
- **Failed attempts:** These figures are of seeds 1 or 2.

  | Attempt | Result |
  |---|---|
  | Only a renewal timeout of up to 1 s, or only a longer batch spacing | 58 and 50% without a lease |
  | Almost no batches | 15% without a lease, but 60% useful |
  | Waiting 700 ms before a repair, repeating requests instead of probing, moving all robots to the first gateway | At most 2 points more useful airtime |
  | A backup gateway after 8 s instead of 4 | 3 points more, but a faulty gateway could hold a robot that long |
  | Detection after 0.5 s instead of 2 | The short overload on seed 5023 of `crowded-zone` degraded 8.2% instead of 5.1% |

- **Cost:** During an overload, a robot asks a second gateway for its lease only after 4 s, and does not leave one that withholds proofs.
  The format is unchanged. A gateway of 0.3.0 limits the spacing to 500 ms, which loses part of the gain.
- **Test:** `overload_ends_within_three_seconds` limits the time without a lease to 45%. `traffic/overload.rs` has unit tests, and the
  gateway has `refreshes_wait_for_a_longer_spacing_of_up_to_1500_ms`. `overload_ends_no_lease` and `overload_keeps_most_airtime_useful` in
  `testing/chaos/tests/scenarios/field_misses.rs` are expected to fail.
