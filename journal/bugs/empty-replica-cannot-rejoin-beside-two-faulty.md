# An empty replica cannot rejoin beside two that withhold votes

- **Status:** open
- **Found by:** the project's own measurements.
- **Symptom:** The replica attests nothing within 60 s, and the four correct ones are no quorum.
- **Cause:** It has forgotten its votes, so it waits for a new block with its nonce (R6). That block needs five votes, and only four correct
  replicas can vote.
- **Fix:** None is possible with seven replicas, as shown below.
- **Test:** `r6_empty_disk_rejoins_although_two_replicas_withhold_their_votes` in `testing/dst/tests/simulation/replica/recovery.rs`,
  expected to fail. `r6_empty_disk_attests_nothing_although_four_peers_agree_on_a_state_without_a_revocation` there runs execution B.

## Why no protocol can do it

The argument assumes only the [threat model](../../docs/threat-model.md): two replicas may be Byzantine, the network may delay any message for
any finite time, five receipts acknowledge a decision and five attestations form a lease. Replica 6 restarts at time `t` with its keys and
nothing else. Suppose that some protocol lets it attest whenever two peers are faulty and the other four are correct and reachable.

| | Execution A | Execution B |
|---|---|---|
| Faulty replicas | 2 and 3, which fall silent at `s < t` | 0 and 1 |
| From `s` to `t` | Nothing is submitted. | An operator revokes a robot. Replicas 0, 1, 2, 3 and 6 commit that and sign receipts, so it is acknowledged. They cannot wait for 4 and 5, which may have crashed. |
| Messages that do not arrive | Those between 6 and the pair 4, 5, from `s` to `t` | The same, the operator's to 4 and 5, those of 2 and 3 to 4 and 5 from `s`, and theirs to 6 from `t` |
| Replicas 0 and 1 | Follow the protocol | Send to 4 and 5, and from `t` to 6, exactly what they send in A |

1. Replicas 4 and 5 have the same state, clocks and inputs in both executions. So has replica 6 from `t` on, because its disk is empty.
   With the same random choices, all three therefore send the same messages in both.
2. In A, replicas 0, 1, 4 and 5 are correct and reachable. By the supposition, they and 6 attest a header with the robot's grant at some time after `t`.
3. So 4, 5 and 6 attest that header at the same time in B, where 0 and 1 add their attestations. That is a lease for the revoked robot,
   issued after the acknowledgement, with only two Byzantine replicas. It breaks P1, and its renewals break P3.

The same executions forbid voting: a new decision commits in A, and so forks the log in B. No timeout helps, because B's partition can outlast it.
In general, the `n - f` replicas that acknowledged and the `n - f` that recover must share one that is neither Byzantine nor empty. That needs
`n >= 3f + 2`: eight replicas with quorums of six.

## What would help in special cases

- If all six peers answer, execution B is excluded, so a protocol could rejoin without their votes. That would pass the test, whose faulty
  replicas still send true heartbeats. It was not built: crashed replicas do not answer, and lying ones would only need to fall silent.
- A record of the replica's votes that survives the loss of its disk excludes B too. That is a second disk, and losing both is this bug again.
