# An event stream that resumes from a bare sequence skips decisions after a recovery

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** a follower of the console's event stream resumes without a gap, or is told that the log is new (`docs/console.md`).
- **Symptom:** a follower had read 5 decisions when the cluster was recovered. The new cluster acknowledged a revocation, and its
  log grew to 7 decisions. `GET /api/v1/events?after=5` then got status 200 and only the last two, without the revocation.
- **Cause:** `stream_events` rejected a sequence without a cluster only if it was beyond the log's end.
- **Fix:** `after` accepts `SEQUENCE-CLUSTER`. A bare sequence above 0 gets 410 if the cluster was created from a backup, or if its log has a
  decision of a restore, which every release has marked by its reason. A stream that began at a bare sequence ends before such a decision.
- **Left:** a cluster from `init cluster --admin` looks like any other until its restore begins.
- **Cost:** in a recovered cluster, a follower must resume with whole IDs. A console searches the log once, for its first bare sequence.
- **Tests:** `event-stream-bare-sequence-skips-decisions.py` and `event-stream-ignores-manual-restore.py` in `testing/regressions/recovery`.
