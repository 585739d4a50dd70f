# A gateway suspends a correct replica that resumes (K11)

- **Status:** open
- **Found by:** the project's own measurements.
- **Symptom:** A replica that was paused for 100 versions is suspended for 500 ms by a gateway that started meanwhile.
- **Cause:** A feed has credit only for the versions that the gateway has seen since its start.
- **Fix:** Not attempted. Crediting earlier versions would let a faulty replica fill the uplink, and a subscription that names the gateway's
  version changes the wire format.
- **Test:** `backlog_from_before_the_start_of_the_gateway_causes_no_suspension` in `crates/server/gateway/tests/core/known_bugs.rs`,
  expected to fail.
