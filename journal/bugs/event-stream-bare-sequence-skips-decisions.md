# An event stream that resumes from a bare sequence skips decisions after a recovery

- **Found by** a model that wrote none of the code.
- **Promise:** a follower of the console's event stream resumes without a gap, or is told that the log is new (`docs/console.md`).
- **Symptom:** a follower had read 5 decisions when the cluster was recovered. The new cluster acknowledged a revocation, and its
  log grew to 7 decisions. `GET /api/v1/events?after=5` then got status 200 and only the last two, without the revocation.
- **Cause:** `stream_events` in `crates/operator/console/src/api/decisions.rs` rejects a sequence without a cluster only if it is
  beyond the log's end. A bare number in `Last-Event-ID` takes the same path.
- **Proposed fix:** accept `SEQUENCE-CLUSTER` in `after`, and refuse a bare sequence above 0, at least in a log that a restore began.
- **Runs:** 2 of 2 with the trigger, and 0 of 1 with `--control` (only the console restarts).
- **Test:** `testing/regressions/recovery/event-stream-bare-sequence-skips-decisions.py`.
- Status: open
