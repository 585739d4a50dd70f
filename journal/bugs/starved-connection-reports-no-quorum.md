# A read over a slow link reports no quorum while five replicas run

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** with two replicas down, 500 kbit/s and concurrent decisions, `robot list` of 4,000 robots exited with 5. Four replicas had
  answered, and the fifth had "no response".
- **Cause:** the timeout restarted only while every needed connection advanced, but a full link can starve one. After 3 s without its
  progress, the client also asked the other four again, whose answers kept the link full.
- **Fix:** if a quorum is connected and the link is slow, the timeout counts from the last slow answer, and no replica that gave one is
  asked again before a quorum has answered.
- **Cost:** with connected but unresponsive replicas on a slow link, "no quorum" comes later by the others' transfer time.
- **Second cause:** the five answers came from heights up to 19 apart, while labels changed every 0.4 s. The read needs three equal
  answers at the highest of those heights, and repeated answers did not restart the timeout.
- **Second fix:** on a slow link, repeating the request after a quorum of different answers starts another round, whose transfer
  restarts the timeout. After four rounds the read times out, so a failure can be reported that much later.
- **Runs:** at 400 to 500 kbit/s, 3 of 3 failed before the second fix, and 0 of 3 after it (42 to 66 s). An earlier run at 400 kbit/s failed
  because a connection was reset before any answer; that did not recur.
- **Tests:** `a_starved_connection_gets_an_idle_link_and_a_whole_timeout` and `repeated_answers_restart_the_timeout_for_a_bounded_number_of_rounds`
  in `crates/operator/client/src/transport/progress.rs`. Which connection starves is up to TCP, so there is no script.
