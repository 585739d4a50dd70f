# Two lying proposers delay consecutive heights, and an acknowledgement takes over 3 s

- **Status:** fixed
- **Found by:** `latency::malform_messages` at cc3a4e16, in which replicas 0 and 1 damage a quarter of their frames.
- **Symptom:** the slowest acknowledgement took 3.55 s with seed 1, and 3.13 s with seed 9.
- **Cause:** round 0 belongs to the previous block's author. If that author's block gets a polka but no commit, a correct proposer repeats it in round 2, and the author keeps
  its turn. Each such height takes about 1.3 s, and a decision can wait for two of them before the 700 ms receipt delay.
- **Fix:** if a block commits in round 1 or 2, replicas prevote nil for the proposers of the failed rounds at the next height, as they do for one that has signed twice.
  In the test, that height takes 245 ms. So each liar fails at most one height by its own proposal before a correct replica takes over.
- **Review:** a model that had not written the first fix found three faults in it. None affects agreement, because a nil prevote is always permitted.

  | Fault | Effect | Now |
  |---|---|---|
  | It skipped only after two failed rounds. | A liar whose block committed in round 1 kept its turn, at 975 ms a height. Seed 9 took 3.14 s. | It skips after one. |
  | A skipped proposer still proposed, and prevoted its block. | Beside two crashed replicas, the nil prevotes were no quorum, and the skip waited 250 ms. | It prevotes nil too. |
  | It used the replica's own round, with no upper limit. | After a commit in round 4, it skipped to two proposers that had just failed. A replica that timed out alone skipped a correct proposer. | It uses the certificate's round, up to 2. |

- **Test:** `proposer_whose_block_commits_after_two_failed_rounds_is_replaced` and the three tests after it, in `crates/protocol/consensus/tests/consensus/latency.rs`.
