# After `rules activate`, a replica of 0.3.0 counts as ready although it follows no block

- **Status:** fixed
- **Found by:** a model that wrote none of the code
- **Promise:** A [ready](../../docs/protocol/replica.md#readiness) replica has stored each block within 3 s after three peers reported it.
  The fault margin is the number of replicas that may fail.
- **Symptom:** Five replicas are upgraded, two run 0.3.0, and an administrator runs `qlease rules activate`, which does not name those two.
  The new `status` and `doctor` then say "7 of 7 replicas are ready; 2 more may fail", also when the two are 83 blocks behind. `doctor` passes
  them, and warns of "misbehaviour reported by 2 replicas" for each of the other five. After one upgraded replica stops, `robot revoke`
  exits with 4. Without the activation it exits with 0.
- **Cause:** Only the replica itself checks its lag, and 0.3.0 does not. `ReplicaReport::with_status` in `crates/operator/client/src/health.rs`
  takes the state from that report, whatever the lag. The guard of `replace-replica` and the fault margin use the same state.
- **Fix:** With its status, the client asks each replica for its supported and its active rules version. One that lacks the version that
  f + 1 report as active is `stopped`, and counts for no quorum. One that reports no version is not ready. The lag cannot decide this,
  because 0.3.0 applies the activating block itself. With two real replicas of 0.3.0, `status` now says "5 of 7 replicas are ready; 0 more may fail".
- **Cost:** Two small queries per replica and health check. The old replicas' accusations still appear until they are upgraded.
- **Test:** `replica_of_an_earlier_release_is_ready_only_until_the_activation` in `crates/operator/client/tests/client/rules.rs`
