# A revocation's deadline excludes its wait behind a committing backlog

- **Status:** open
- **Found by:** a model, by reading during a related fix.
- **Symptom:** Behind 3,000 others of its author, with round trips of 300 ms, a revocation has neither committed nor stopped its site after 3 s.
- **Cause:** Replicas leave it unread while the window is full, and each commit postpones its deadline.
- **Fix:** None. Counting from submission [was rejected](revocation-deadline-starts-late.md), because every large burst would stop sites.
- **Attempt:** A [larger least window](../../experiments/round-jump/README.md) reads the revocation sooner, but commits it no sooner, because consensus is the limit on such links.
  It only makes a burst that is committing stop its sites, which the window exists to prevent. These are 3,000 revocations in virtual time:

  | Least window | Last read, ms | Last commit, ms | A site stops |
  |---|--:|--:|---|
  | 1 MiB | 2,000 | 3,725 | No |
  | 4 MiB | 350 | 3,725 | Yes |
  | 9 MiB | 0 | 3,725 | Yes |

  With round trips of 70 ms, the same burst commits in 0.8 s.
- **Test:** `r8_revocation_behind_a_committing_backlog_commits_or_stops_its_site_in_time` in
  `testing/dst/tests/simulation/replica/bursts.rs`, expected to fail.
