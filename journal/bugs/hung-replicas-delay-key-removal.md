# Two hung replicas let a removed key read reports after an uplink outage

- **Status:** fixed
- **Found by:** a model that wrote none of the code, by reading.
- **Symptom:** With real processes, an operator was removed during an outage of the uplink, and two replicas were paused. The key read
  reports for 2.5 s after the uplink returned, with round trips of 150 and 250 ms. It read none with 70 ms, or without the pauses.
- **Cause:** The hung replicas held two of three handshake permits, so the third answer came after the fetch's timeout of 1 s.
- **Fix:** Each of the first two answers allows another second for the next. The removed key then read no report in the same runs.
- **Rejected:** More permits, because [handshakes fill a thin uplink](gateway-restart-fills-uplink.md).
- **Cost:** While only one or two replicas answer, a request for reports waits 1 s after the last answer instead of 1 s in all, and at most 3 s.
- **Test:** `fetch_outlasts_its_timeout_only_while_the_first_three_answers_arrive` in the gateway's `runtime/operator_keys.rs`.
