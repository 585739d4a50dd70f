# An open console page kept the old audit log after a recovery

- **Status:** fixed
- **Found by:** a model, by reading during a related fix.
- **Symptom:** If a tab stayed open through a recovery, its audit log and recent changes kept the lost cluster's decisions, and lacked every
  new one up to the old log's length.
- **Cause:** The page polled `/decisions?after=N` with a sequence of the old log, like [a follower of the event
  stream](event-stream-bare-sequence-skips-decisions.md).
- **Fix:** The page discards its decisions and its sequence when the cluster ID changes. The API still accepts a bare sequence, because
  `after` and `before` select a range of the current log, and a refusal would end that in every recovered cluster. The page was their only
  documented follower. Programs follow `/events`.
- **Cost:** None.
- **Test:** "an open page shows the new log after a recovery" in `crates/operator/console/web-tests/figures.test.js`. It rewrites responses
  to imitate the lost cluster.
