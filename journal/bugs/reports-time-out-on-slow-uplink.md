# Fixed timeouts hide a large site's reports on a slow uplink

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** the console shows robots' modes, and `robot explain --contacts` lists their contacts. The only stated need
  of an uplink is inbound, from 0.5 Mbit/s, whatever the number of robots (DP17).
- **Symptom:** with 0.5 Mbit/s from two gateways to the console, the modes of all 1,400 robots were unknown in 4 of 5 samples, and those
  of 1,000 in 1 of 5. At 1 Mbit/s, half or all of 2,667 were unknown in 3 of 5. With 10,000 robots and 0.5 Mbit/s,
  `robot explain --contacts --timeout 60` warned after 6 s that both gateways had closed the connection, in 2 of 2 calls.
- **Cause:** the console fetches every report every 2 s, and `POLL_INTERVAL` in `crates/operator/console/src/monitor.rs` is also the
  timeout. `CONNECTION_TIMEOUT` in `crates/server/gateway/src/runtime/status_server.rs` ends a response after 5 s, even if it advances.
- **Controls:** no mode was unknown at 10 Mbit/s, and the contacts arrived at 4 Mbit/s.
- **Fix:** a gateway allows 128 µs more for each byte of a response. The console gives each gateway's fetch 10 s, across polls. Meanwhile
  it shows the previous response with its true age, until the fetch has taken four times as long as that one. With 2,667 robots at
  0.5 Mbit/s, all modes were known from the third sample after the link slowed, 12 s later. Before, none was in 5 of 5.
- **Second fix:** a site whose reports took over 10 s was still unknown. The 10 s now count from the last part of the response
  (`CallTimeout`). A report counts as current if it was so in the oldest response in use, or the transfer time would make running robots silent.
  With 2,400 robots at 125 kbit/s, which equals 9,600 at 0.5 Mbit/s, all modes were known in 12 of 12 samples from 16 s after the link slowed.
  Before, none was known after a minute.
- **Limit:** a fetch ends after 35 s, when all its reports are stale. By calculation, 10,000 robots with the longest IDs need 30 s at 0.5 Mbit/s.
- **Cost:** on a slow link the console notices a dead gateway after up to 10 s instead of 2 s. After packet loss, its next connection
  can start up to 10 s later. Modes lag by up to twice the time of a fetch.
- **Test:** `testing/system/test_gateway_feeds.py`, and those in `crates/operator/console/src/report_poller.rs`
  and `crates/platform/net/tests/slow_response.rs`.
