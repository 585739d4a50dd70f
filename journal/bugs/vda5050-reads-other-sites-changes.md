# A bulk change in another site delays the VDA 5050 bridge's pauses

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** the bridge pauses a vehicle about a second after its revocation (CL24). An uplink needs 0.5 Mbit/s, and 2 Mbit/s in an incident (DP17).
- **Symptom:** after `robot label --site=south` for 3,000 robots, north's bridge received 4.7 MB. On an uplink of 0.5 Mbit/s, its commands
  meanwhile reported no quorum. It learned of a revocation after 17 and 25 s, instead of 5 and 7 s before the label change. North's robots were
  slowed for 0.04 and 1 s. At 2 Mbit/s, the delay was 1.9 s and no robot was slowed.
- **Cause:** since [the bridge follows the log](vda5050-polls-fill-uplink.md), `list_changed_robots` in `crates/operator/client/src/log.rs`
  reads every named robot of any site from all seven replicas. The handshakes of `robot list` compete with those answers.
- **Runs:** 2 of 2 at 0.5 Mbit/s. The previous bridge needed 0.7 and 4 s after the same label change, in one run.
- **Fix:** above 100 robots, the child reports what the log entries say and reads no record. It asks one replica for the log, and verifies
  the last entry against the head that it already has. During a long read it lists the site's revoked robots on the same connections. The
  bridge applies reported records without a command, and lists only after a bulk change that can concern its site. At 0.5 Mbit/s, with two
  gateways and two revocations in north, 3 s apart, after each change to 3,000 robots of south (one run before, two after):

  | Change | Delay before, s | Delay after, s | Received before, MB | Received after, MB |
  |---|---|---|---|---|
  | None | 3.8, 9.6 | 0.4 to 2.9 | 0.8 | 0.06 |
  | Label | 19, 33 | 0.3 to 0.8 | over 7 | 0.36 |
  | Revoke | 3.5, 21 | 0.3 to 0.6 | over 5 | 0.22 |
  | Retire | 38, over 60 | 0.3 to 0.6 | over 9 | 0.15 |

- **Failed attempt:** the bridge ran its list commands once for each decision during a long read. Their handshakes starved the child, whose
  silence started more commands: 3.9 MB, and delays of 7 and 13 s.
- **Cost:** the bridge still reads each log entry once. A retirement's pause waits for that read, for up to 30 s if the replica that supplies
  the log trickles it, and once for 3 s if that replica hangs. A revocation's does not.
- **Follow-up:** [a site with many revoked robots](vda5050-relists-revoked-robots.md) needed a further fix.
- **Since then:** the bridge reads [one list from the state](../robot-facts.md), which replaced this code.
- **Test:** `testing/system/test_vda5050.py`.
