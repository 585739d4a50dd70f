# A faulty proposer filled every disk with padding

- **Status:** fixed
- **Found by:** a model that wrote none of the code, by reading.
- **Symptom:** With one replica that pads its proposals and one that asks to rejoin in each heartbeat, a correct replica stored 18 MB in 2 s
  although no operator had submitted anything.
- **Cause:** A block was valid if it decoded, because execution skips invalid decisions. Replicas retain 10,000 blocks whatever their size.
  Copies of a valid decision, applied decisions and key registrations with oversized signatures served as padding too.
- **Fix:** From rules version 4, a block is invalid if it repeats an entry, or has one that the state before the block refuses or has applied.
  A correct proposer has none, also in 0.3.0: it drops them from its mempool after each block. A decision whose author the same block
  removes is valid before that block, so it passes and is skipped once. Execution is unchanged.
- **Rejected:** Applying the rule before version 4. Three replicas of 0.3.0 could lock a padded block that the upgraded ones never vote for.
- **Cost:** A voter hashes each proposed decision once more, and verifies one that it does not hold twice instead of once.
- **Not covered:** A refused proposal stays in the vote log until its height is decided. Blocks without decisions still take 12 kB each.
- **Test:** The four `proposer_cannot_fill_the_disks_*` in `testing/dst/tests/simulation/replica/overload.rs`, which fail without the fix.
  `correct_proposer_loses_no_round_when_the_author_of_pending_decisions_is_removed` checks the opposite direction.
