# A silent gateway behind a shared name hides the other's reports from the console

- **Status:** open
- **Found by:** a model that wrote none of the code.
- **Promise:** The console shows robots' modes (CO1).
- **Symptom:** Two gateways shared a host name, and one was paused. The other had every report, but the console showed the modes as unknown
  in 7 of the next 8 polls. Before dd867bac it did so in none.
- **Cause:** `call_all_addresses` returns only when every address of a name has answered or timed out. The console's timeout is now
  `FETCH_TIMEOUT`, 10 s, and `GatewayPoller` discards the previous response after one poll.
- **Test:** `testing/regressions/reports/stopped-gateway-delays-console-modes.py`, expected to fail.
