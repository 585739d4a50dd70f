# A bulk change in another site delays the VDA 5050 bridge's pauses

- **Status:** open
- **Found by:** a model that wrote none of the code.
- **Promise:** the bridge pauses a vehicle about a second after its revocation (CL24). An uplink needs 0.5 Mbit/s, and 2 Mbit/s in an incident (DP17).
- **Symptom:** after `robot label --site=south` for 3,000 robots, north's bridge received 4.7 MB. On an uplink of 0.5 Mbit/s, its commands
  meanwhile reported no quorum. It learned of a revocation after 17 and 25 s, instead of 5 and 7 s before the label change. North's robots were
  slowed for 0.04 and 1 s. At 2 Mbit/s, the delay was 1.9 s and no robot was slowed.
- **Cause:** since [the bridge follows the log](vda5050-polls-fill-uplink.md), `list_changed_robots` in `crates/operator/client/src/log.rs`
  reads every named robot of any site from all seven replicas. The handshakes of `robot list` compete with those answers.
- **Runs:** 2 of 2 at 0.5 Mbit/s. The previous bridge needed 0.7 and 4 s after the same label change, in one run.
- **Test:** `testing/regressions/gateway/vda5050-reads-other-sites-changes.py`, expected to fail. It counts the bridge's bytes.
