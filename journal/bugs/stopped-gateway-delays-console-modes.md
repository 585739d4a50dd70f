# A silent gateway behind a shared name hides the other's reports from the console

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** The console shows robots' modes.
- **Symptom:** Two gateways shared a host name, and one was paused. The other had every report, but the console showed the modes as unknown
  in 7 of the next 8 polls. Before dd867bac it did so in none.
- **Cause:** `call_all_addresses` returns only when every address of a name has answered or timed out. The console's timeout is now
  `FETCH_TIMEOUT`, 10 s, and `GatewayPoller` discards the previous response after one poll.
- **Fix:** the console resolves the name in each poll and runs one fetch for each IP address. A slow response still has 10 s.
- **Cost:** for a name with both IP versions, the slower version's fetch now runs to its end, so the reports can cross the uplink twice.
- **Test:** `testing/system/test_robot_modes.py`.
