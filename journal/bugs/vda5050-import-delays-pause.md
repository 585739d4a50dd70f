# Another site's import delays a VDA 5050 pause by 8 s

- **Status:** fixed
- **Found by:** a model that wrote none of the code, after [an earlier fix](vda5050-relists-revoked-robots.md), which caused it.
- **Promise:** The bridge pauses a vehicle about a second after its revocation (CL24).
- **Symptom:** North had 55 revoked robots and 0.5 Mbit/s. After an import of 5,000 robots into south, north's bridge noticed a
  revocation after 8.1 to 9.0 s. All replicas were correct.
- **Cause:** `report_revoked_robots` in `crates/qlease/src/commands/client/robot/watch.rs` waited for `LONG_LIST_DELAY` whenever a slow first
  page had a successor, however short that was. It also discarded the first page.
- **Runs:** Three each. Before that fix the delay was 0.4 to 1.1 s, and with 45 revoked robots it is 0.6 to 1.7 s.
- **Fix:** `read_pages` reads a second page of 50 before the delay, and no record twice. With 55 revoked robots the delay is 0.6 to 1.4 s.
- **Cost:** With 500 revoked robots, the earlier fix's case takes 2.3 s and 0.29 MB on loaded cores, in two runs. It took 1.2 s and 0.22 MB.
- **Still open:** A longer list waits for 8 s. Each further page before the delay would take about 0.8 s of that link from the read of the log.
- **Since then:** the bridge reads [one list from the state](../robot-facts.md), which replaced this code.
- **Test:** `testing/system/test_vda5050.py`.
