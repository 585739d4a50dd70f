# A key rotation delays renewals on a thin uplink

- **Status:** fixed
- **Found by:** the project's own measurements, and by CI, where a renewal took 991 ms and one robot slowed.
- **Symptom:** With 200 robots, two gateways behind 2 Mbit/s, two Byzantine replicas and a rotation every 5 s, the renewal p99 is about 600 ms.
- **Cause:** No lease advances until each gateway has the epoch change of 31 kB and five new attestations. For two gateways, these bytes alone take
  350 ms. They also left all at once and overflowed a router queue of 50 ms, after which TCP recovered slowly.
- **Partial fix:** A gateway that has found its uplink thin asks the replicas to defer the first attestations of an epoch by 250 ms, and 30 ms more for
  each earlier replica. The table has the time from the replicas' certificate of the epoch to a gateway's first lease certificate, in ms.
  Each row is 32 samples of `testing/links/run rotation` with an unoptimized build on a shared machine, and the last two have 60 on a busier one.

  | Design | Median | Longest |
  |---|--:|--:|
  | All at once (0.3.0) | 773 | 1,300 |
  | The change leaves in parts, 25 ms apart | 739 | 1,107 |
  | The first attestation is omitted, and repairs fetch it | 632 | 1,156 |
  | The same, with repairs after the change or 300 ms | 625 | 1,165 |
  | Deferred attestations, and the change in parts | 629 | 1,382 |
  | Deferred attestations, prototype | 645 | 833 |
  | Deferred by 175 ms | 561 | 1,513 |
  | Deferred by 250 ms (chosen) | 616 | 884 |

- **What remains:** In 12 runs of the release build with four rotations each, no robot slowed, but the slowest renewal took 663 to 1,266 ms.
  300 ms is below the transmission time. The new keys and attestations would have to arrive before the old epoch closes, which
  R11 does not allow. A retransmission timeout on top can still slow robots briefly, and so can a replica of 0.3.0, which ignores the request.
- **Cost:** Two bytes in `SetFilter`. A gateway that mistakes a pause of its host for a thin uplink gets the new epoch's leases 0.4 s later for a minute.
- **Fix:** [Prefetched keys](../prefetched-keys.md) replaced the deferral. The slowest renewal of four rotations then took 381 ms, in one run.
- **Tests:** `test_rotations_with_two_byzantine_replicas_slow_no_robot` in `testing/system/test_site_uplink.py`.
  `key_rotations_keep_the_renewal_budget_on_a_thin_uplink` in `testing/chaos/tests/scenarios/field.rs` had a p99 of 167 and 171 ms in two runs.
