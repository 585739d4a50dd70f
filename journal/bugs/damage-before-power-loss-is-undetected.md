# Damage to a vote from just before a power loss is undetected

- **Status:** fixed
- **Found by:** a model, by reading during a [related fix](truncated-logs-lose-revocation.md).
- **Symptom:** The replica restarts without a vote that it has sent, and attests. It counts as one of the two faults.
- **Cause:** The progress record was synced only in the background, every 250 ms. Without its last update, the damage looks like a torn write.
- **Fix:** [A second copy of each vote, and a mark that is synced together with each block](../durable-votes.md).
- **First fix:** After each vote or block, the replica syncs the record before anything leaves. While the record's last sync took over 50 ms, it uses only the background sync.
- **Tried:** That second sync on every disk, and only after votes. With syncs of 200 ms, both made revocations overdue (R8) and slowed robots that had kept their leases.
  `qlease-chaos` ran 100 robots for 14 s on the `warehouse` network, with 50 decisions a minute, four more revocations and `slow_sync` on all replicas.
  Each cell is one run, with the longest acknowledgement and the robot-time without a lease.

  | Sync, ms | Background only | After votes and blocks | After votes |
  |--:|--:|--:|--:|
  | 10 | 1.00 s, 0% | 1.10 s, 0% | 1.07 s, 0% |
  | 50 | 1.41 s, 0% | 1.98 s, 0% | 1.86 s, 0% |
  | 100 | 1.90 s, 0% | 2.51 s, 0% | 2.47 s, 0% |
  | 200 | 3.03 s, 0% | 7.94 s, 10.9% | 8.00 s, 8.2% |
  | 300 | 6.23 s, 0.3% | 9.78 s, 25.7% | 9.50 s, 23.2% |

- **Cost of the first fix:** Five or six more syncs in a decision's path. In the same scenario, beside a build, the median acknowledgement took 954 instead of 864 ms with syncs of 10 ms.
  With 200 ms, the longest took 3.94 instead of 3.03 s, and no robot lost its lease. Throughput was not measured again.
- **Test:** In `testing/dst/tests/simulation/replica/damaged_logs.rs`, `r6_damage_to_a_vote_sent_just_before_a_power_loss_is_detected` and
  `r6_damaged_vote_is_detected_without_the_unsynced_progress_record`.
