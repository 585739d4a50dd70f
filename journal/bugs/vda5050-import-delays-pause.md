# Another site's import delays a VDA 5050 pause by 8 s

- **Status:** open
- **Found by:** a model that wrote none of the code, after [an earlier fix](vda5050-relists-revoked-robots.md), which caused it.
- **Promise:** The bridge pauses a vehicle about a second after its revocation (CL24).
- **Symptom:** North had 55 revoked robots and 0.5 Mbit/s. After an import of 5,000 robots into south, north's bridge noticed a
  revocation after 8.1 to 9.0 s. All replicas were correct.
- **Cause:** `report_revoked_robots` in `crates/qlease/src/commands/client/robot/watch.rs` waits for `LONG_LIST_DELAY` whenever a slow first
  page has a successor, however short that is. It also discards the first page.
- **Runs:** Three each. Before that fix the delay was 0.4 to 1.1 s, and with 45 revoked robots it is 0.6 to 1.7 s.
- **Test:** None, because on loaded cores the import can be slower than the link.
