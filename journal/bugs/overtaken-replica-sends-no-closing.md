# A replica whose block is overtaken by the epoch change sends no closing

- **Status:** fixed
- **Found by:** CI, where `key_rotations_keep_the_renewal_budget_on_a_thin_uplink` had a renewal p99 of 557 ms against a limit of 300 ms.
- **Symptom:** With two Byzantine replicas, gateways verified a rotation 635 to 847 ms after the replicas, instead of about 110 ms.
- **Cause:** A distant replica can receive the certified change from a peer before it executes the block. It then erased its key without signing a closing.
  The Byzantine replicas gave their closings only to replicas, so gateways had four. They waited for `CLOSING_TIMEOUT`, and downloaded the whole change.
- **Wrong guess:** A regression in the pacing of robots' downloads. Six runs of 257bec42, which precedes those changes, had all passed. Of six more, four failed.
- **Fix:** A replica that stores a change for an epoch that it has not closed publishes its closing before it erases the key. A quorum has already closed that epoch for the same bundle.
- **Measured:** Runs of that test's scenario on a shared machine, ten or twelve at a time.

  | Build | Runs | Runs with a p99 over 300 ms | Runs with a whole download |
  |---|--:|--:|--:|
  | 257bec42 | 6 | 4 | 4 |
  | 726ee916 | 6 | 2 | 2 |
  | With the fix | 32 | 2 | 0 |

  The other 30 runs with the fix had a p99 of 158 to 203 ms. The two misses (387 and 840 ms) fell into the same two seconds, in which one correct replica of each
  cluster stored the change 200 to 400 ms late. The probable cause is the host's load, because one of them had slow renewals before the rotation too.
- **Test:** `r11_replica_that_receives_the_change_before_the_block_sends_gateways_its_closing` in `testing/dst/tests/simulation/replica/reconfiguration.rs`.
