# After `rules activate`, a replica of 0.3.0 counts as ready although it follows no block

- **Status:** open
- **Found by:** a model that wrote none of the code
- **Promise:** A [ready](../../docs/protocol/replica.md#readiness) replica has stored each block within 3 s after three peers reported it.
  The fault margin is the number of replicas that may fail.
- **Symptom:** Five replicas are upgraded, two run 0.3.0, and an administrator runs `qlease rules activate`, which does not name those two.
  The new `status` and `doctor` then say "7 of 7 replicas are ready; 2 more may fail", also when the two are 83 blocks behind. `doctor` passes
  them, and warns of "misbehaviour reported by 2 replicas" for each of the other five. After one upgraded replica stops, `robot revoke`
  exits with 4. Without the activation it exits with 0.
- **Cause:** Only the replica itself checks its lag, and 0.3.0 does not. `ReplicaReport::with_status` in `crates/operator/client/src/health.rs`
  takes the state from that report, whatever the lag. The guard of `replace-replica` and the fault margin use the same state.
- **Test:** None in the repository, because it needs the programs of 0.3.0.
