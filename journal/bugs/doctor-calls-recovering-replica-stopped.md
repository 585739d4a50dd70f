# The doctor calls a recovering replica stopped

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** `doctor` [works without a quorum](../../docs/runbook.md), and checks a replica's host and connections.
- **Symptom:** A replica restarted with its disk while only three peers ran. `doctor replica.toml` said that it "does not run or does not answer",
  failed both ports as "already in use", and advised choosing others. So it did for a replica that waited for its recovery nonce.
  It is right for a replica without any state, which is why earlier runs with an empty disk and no peers had refuted this.
- **Cause:** `check_replica` in `crates/qlease/src/commands/doctor/replica.rs` requires a status or a rejection of its temporary key.
  A recovering replica with state answers `Unavailable`, which `probe_replica` ignores.
- **Runs:** 3 of 3, and 0 of 2 with four peers, as in `--control`.
- **Fix:** `probe_replica` records the round trip of any response, since each proves the replica's identity. So a recovering replica also passes
  the connection check of its peers, and no longer fails a gateway's check `uplink`. The check `readiness` reports the recovery.
- **Cost:** None.
- **Test:** `testing/system/test_command_results.py`
