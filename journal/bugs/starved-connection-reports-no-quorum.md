# A read over a slow link reports no quorum while five replicas run

- **Status:** open; one of its causes is fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** with two replicas down, 500 kbit/s and concurrent decisions, `robot list` of 4,000 robots exited with 5. Four replicas had
  answered, and the fifth had "no response".
- **Cause:** the timeout restarted only while every needed connection advanced, but a full link can starve one. After 3 s without its
  progress, the client also asked the other four again, whose answers kept the link full.
- **Fix:** if a quorum is connected and the link is slow, the timeout counts from the last slow answer, and no replica that gave one is
  asked again before a quorum has answered.
- **Cost:** with connected but unresponsive replicas on a slow link, "no quorum" comes later by the others' transfer time.
- **Still open:** `robot list` failed in 1 of 1 runs before the fix and in 3 of 3 after it. In both runs at 500 kbit/s, all five replicas
  now answered, but at heights up to 19 apart, while labels changed every 0.4 s. The read needs three equal answers at the highest of
  those heights, and repeated answers do not restart the timeout. At 400 kbit/s, a connection was reset before any answer arrived.
- **Test of the fixed cause:** `a_starved_connection_gets_an_idle_link_and_a_whole_timeout` in `crates/operator/client/src/transport/progress.rs`. Which
  connection starves is up to TCP, so there is no script.
