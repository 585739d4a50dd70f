# A resumed event stream skipped decisions after a recovery

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Symptom:** a follower with the old cluster's last event ID got status 200 and missed a revocation.
- **Cause:** IDs were bare sequences, and the new log starts at 1.
- **Fix:** an ID is `SEQUENCE-CLUSTER`. One of another cluster, or a bare sequence beyond the log's end, gets 410 `unknown_event`.
- **Cost:** a program that parsed the ID as a number must read `sequence` from the data. Resuming from a bare sequence needs a quorum, and
  cannot detect a recovery once the new log is as long.
- **Tests:** `testing/system/test_recovery.py`, and a test in `console.test.js`.
