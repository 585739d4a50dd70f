# A revocation's deadline excludes its wait behind a committing backlog

- **Status:** open
- **Found by:** a model, by reading during a related fix.
- **Symptom:** Behind 3,000 others of its author, with round trips of 300 ms, a revocation has neither committed nor stopped its site after 3 s.
- **Cause:** Replicas leave it unread while the window is full, and each commit postpones its deadline.
- **Fix:** None. Counting from submission [was rejected](revocation-deadline-starts-late.md), because every large burst would stop sites.
- **Test:** `r8_revocation_behind_a_committing_backlog_commits_or_stops_its_site_in_time` in
  `testing/dst/tests/simulation/replica/bursts.rs`, expected to fail.
