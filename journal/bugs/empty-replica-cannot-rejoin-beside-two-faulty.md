# An empty replica cannot rejoin beside two that withhold votes (W12)

- **Status:** open
- **Found by:** the project's own measurements.
- **Symptom:** The replica attests nothing within 60 s, and the four correct ones are no quorum.
- **Cause:** It has forgotten its votes, so it waits for a new block with its nonce (R6). That block needs five votes, and only four correct
  replicas can vote.
- **Fix:** None is known. Voting earlier could contradict a forgotten vote, which makes it a third faulty replica, and three can fork the
  log.
- **Test:** `r6_empty_disk_rejoins_although_two_replicas_withhold_their_votes` in `testing/dst/tests/simulation/replica/recovery.rs`,
  expected to fail.
