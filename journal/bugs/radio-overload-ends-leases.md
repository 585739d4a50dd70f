# An overloaded radio ends leases

- **Status:** partly fixed by [admission](../admission.md): up to 4% without a lease, against a target of 0.1, and over 80% of useful airtime. The rest describes 0.4.0.
- **Found by:** the project's own measurements.
- **Symptom:** With half of the capacity that the fleet needs, robots lack a lease for 53% of the time, and 44% of the airtime is useful
  (target 80%). Both tests were ignored, so CI never ran them.
- **Cause:** No timer follows a round trip through a full queue. In a trace, key proofs took 70% of the channel and renewal requests
  with their summaries 30%, mostly as probes. Robots also downloaded from both gateways, and timeouts split their proofs between both.
- **Fix:** None. In a3adc32b, a robot detected a lasting overload from its round trips. It then spaced its batches and deliveries by up to
  1.5 s, sent none during a renewal, waited longer for replies and stayed with one gateway. That was undone, because it caused two worse bugs:
  [a long round trip slowed robots](long-round-trip-counts-as-overload.md), and [one gateway's crash ended leases](overload-delays-gateway-failover.md).
  Both hit radios with enough capacity, while in a real overload all robots were slowed anyway. The patch is in
  [`experiments/radio-overload-state`](../../experiments/radio-overload-state/README.md).

  | Mean in percent | Without the patch | With it |
  |---|--:|--:|
  | Time without a lease, on the unused seeds 101 to 110 | 52 | 23 |
  | Useful airtime | 43 | 79 (71 to 87) |
  | Degraded time | 100 | 100 |
  | Time without a lease at 85% of the needed capacity (seeds 1 and 2 without, 4801 to 4803 with) | 45 | 20 |

  No policy reaches 0.1%: after the site change, 100 certificates alone fill the channel for 3 s, which is longer than a lease.
- **Failed attempts:** These figures are of seeds 1 or 2.

  | Attempt | Result |
  |---|---|
  | Only a renewal timeout of up to 1 s, or only a longer batch spacing | 58 and 50% without a lease |
  | Almost no batches | 15% without a lease, but 60% useful |
  | Waiting 700 ms before a repair, repeating requests instead of probing, moving all robots to the first gateway | At most 2 points more useful airtime |
  | A backup gateway after 8 s instead of 4 | 3 points more, but a faulty gateway could hold a robot that long |
  | Detection after 0.5 s instead of 2 | The short overload on seed 5023 of `crowded-zone` degraded 8.2% instead of 5.1% |

  With the patch, a robot also does not leave a gateway that withholds proofs. A gateway of 0.3.0 limits the spacing to 500 ms, which loses
  part of the gain. [Congestion feedback](../congestion-feedback.md) has earlier attempts.
- **Test:** `overload_ends_no_lease` in `testing/chaos/tests/scenarios/field_misses.rs` is expected to fail.
