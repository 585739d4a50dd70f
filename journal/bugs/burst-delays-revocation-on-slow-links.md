# A revocation during a burst on slow links takes over 3 s (K16)

- **Status:** open
- **Found by:** the project's own measurements.
- **Symptom:** At 5 Mbit/s, the proposer and its successor fail during a burst of 500 revocations. Another operator's revocation then takes
  up to 2.8 s at 98 of 100 moments, and 4.7 s at two. The recorded second without any traffic did not recur, and the recorded 3.7 s may have
  had another cause.
- **Cause:** The proposer's last block had reached only four correct replicas. It commits two rounds later, but still names the failed
  replica as its author. The author proposes the next height, so both failed rounds are repeated.
- **Fix:** Not attempted. All replicas must agree on the next proposer, and only the block is common to them.
- **Test:** `burst_on_slow_links_delays_no_other_operator_beyond_three_seconds` in `testing/dst/tests/simulation/replica/bursts.rs`,
  expected to fail.
