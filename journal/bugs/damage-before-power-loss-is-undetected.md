# Damage to a vote from the last 250 ms before a power loss is undetected

- **Status:** open
- **Found by:** a model, by reading during a related fix.
- **Symptom:** The replica restarts without a vote that it has sent, and attests. It counts as one of the two faults.
- **Cause:** The progress record is synced in the background. Without its last update, the damage looks like a torn write.
- **Fix:** Not attempted. It would take [a second sync before every vote](truncated-logs-lose-revocation.md).
- **Test:** `r6_damaged_vote_is_detected_without_the_unsynced_progress_record` in `testing/dst/tests/simulation/replica/damaged_logs.rs`,
  expected to fail.
