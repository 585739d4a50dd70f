# A revocation during a burst on slow links takes over 3 s

- **Status:** open
- **Found by:** the project's own measurements.
- **Symptom:** At 5 Mbit/s, the proposer and its successor fail during a burst of 500 revocations. Another operator's revocation then took
  up to 2.8 s at 98 of 100 moments, and 4.7 s at two. The recorded second without any traffic did not recur, and the recorded 3.7 s may have
  had another cause.
- **Cause:** The proposer's last block had reached only four correct replicas. It commits two rounds later, but still names the failed
  replica as its author. The author proposes the next height, so both failed rounds are repeated. That makes six rounds, in which each
  exchange of votes takes 115 ms and each broadcast of a certificate fills a link for 120 ms.
- **Partial fix:** In the first two rounds, a replica that lacks the block of a disconnected proposer prevotes and precommits nil at once.
  That is only an early timeout, so replicas need not agree on it. It does not help against faulty proposers that keep sending heartbeats.
- **Attempts:** The table has the slowest acknowledgement of the test's scenario, over 25 moments of failure. Each row from the fourth on
  includes those above it. They were dropped: together they still miss 3 s, a silence of 600 ms also occurs with a slow disk, and
  [forwarding polkas](../replica-recovery.md#rejoining-beside-two-equivocators) is needed against equivocators.

  | Change | Slowest (ms) |
  |---|--:|
  | None | 4,975 |
  | Prevote nil at once after 1.5 s of silence | 4,250 |
  | Also precommit nil at once (kept) | 4,050 |
  | After 600 ms of silence | 4,575 |
  | Send no certificate that is meant for single peers to a silent one | 3,525 |
  | Leave the round certificate out of the first rebroadcast | 3,450 |
  | Wait for no silent peer's precommit, and send a proposal's polka only to peers that lack it | 3,400 |
  | Broadcast to silent peers last | 3,200 |
  | Do not forward a round's polka | 3,050 |

  Voting nil in both rounds at once would save about 150 ms more. It was not built, because a replica repeats only the votes of its current round.

  A [later attempt](../../experiments/round-jump/README.md) started from 4,050 ms too, which the [skip of failed proposers](lying-proposer-keeps-its-turn.md) does not change. Leaving a skipped
  round without any vote gave 3,650, sending nothing to silent peers 3,750, and both 3,500. The first can also deadlock: if two replicas jump beside two
  crashed ones, round 0 has no quorum and the later round too few voters to attract the others. What remains is the height that was in progress, with
  two failed rounds of 2.4 kB votes. Neighbours no longer wait for it, because [notices precede the block](../pending-notices.md).
- **Cost:** None measured. No message or stored format changed.
- **Test:** `burst_on_slow_links_delays_no_other_operator_beyond_three_seconds` in `testing/dst/tests/simulation/replica/bursts.rs`,
  expected to fail. `disconnected_proposers_cost_no_timeout` there fails without the partial fix, and
  `false_reports_of_unreachable_replicas_break_nothing` in the consensus crate checks agreement.
