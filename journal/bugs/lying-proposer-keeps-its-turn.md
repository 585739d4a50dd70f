# Two lying proposers delay consecutive heights, and an acknowledgement takes over 3 s

- **Status:** partly fixed
- **Found by:** `latency::malform_messages` at cc3a4e16, in which replicas 0 and 1 damage a quarter of their frames.
- **Symptom:** the slowest acknowledgement took 3.55 s with seed 1, and 3.13 s with seed 9.
- **Cause:** round 0 belongs to the previous block's author. If that author's block gets a polka but no commit, a correct proposer repeats it in round 2, and the author keeps
  its turn. Each such height takes about 1.3 s, and a decision can wait for two of them before the 700 ms receipt delay.
- **Fix:** a replica that saw the first two rounds fail prevotes nil for those proposers at the next height, as it does for one that has signed twice. In the test, that height
  takes 245 ms. Seed 1 falls to 2.38 s.
- **Remaining:** a block that commits in round 1 also keeps its author's turn. Seed 9 has such a height before one of three rounds, and still takes 3.14 s. Skipping after one failed
  round is untried; it would also replace correct proposers on slow links. No test reproduces this, because later commits changed the random draws: seeds 1 to 24 now take 1.56 to 2.77 s.
- **Test:** `proposer_whose_block_commits_after_two_failed_rounds_is_replaced` in `crates/protocol/consensus/tests/consensus/latency.rs`.
