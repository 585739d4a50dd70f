# Overload: repeated messages and shared block space

Each figure is one run. Real processes were development builds on four cores of a busy machine.

## A starved cluster never committed

After a key rotation, every replica sent its key registration four times a second, and every receiver
verified both signatures each time: 48 verifications a second. Above about 20 ms for each, the input
queue grew faster than it drained. The simulation could not see this, because work took no time. It now
counts verifications and charges a fixed time for each. Measured CPU time would not be reproducible.

Virtual seconds to acknowledge a rotation, and then a revocation. The limit is 300 verifications.

| Time for one verification | Before | After |
|--:|--:|--:|
| 20 ms | 1.1, 2.8 | 1.1, 1.4 |
| 50 ms | 1.7, over 15 | 1.7, 2.0 |
| 100 ms | 2.5, over 30 | 2.5, 5.9 |
| 300 ms | 29, over 90 | 25, 27 |
| 1 s | 275, over 300 | 108, 129 |
| 3 s | over 900 | over 900 |

No registration is pending during the rotation, so its gain is that of geometric timeouts. The
revocation's includes deduplication and backoff, which were not measured apart. Timeouts grow
geometrically for only seven rounds: without that limit, one silent proposer after a long stall would
cost about as long as the stall. The last row is the price. Growth continues, but linearly.

## One author delayed all others

Blocks were filled by arrival and limited by bytes, and a revocation takes 5 bytes. A fair proposer is
not enough, because a Byzantine one could still fill its blocks from one author. Voters need a rule
that every correct proposal satisfies, whatever the order of arrival.

| Option | Result, by analysis |
|---|---|
| Round-robin by decision | One decision can be 10,000 times another |
| Least weight including the next decision | Voters do not know the proposer's next decision |
| Least weight in this block | Two authors with large decisions leave a third one decision in each block |
| Least weight in this block and the previous one | Chosen. The history is in the log, so voters know it. |
| A small reserve in each block for other decisions | A 1 MiB enrolment never fits |
| 1 MiB in every fourth block | Chosen |

Replicas of the previous release may vote against such a block, but only in the first f rounds.

Fair selection passed every test in virtual time, and then failed `scenarios/chaos/decision-flood.toml`
with 100 robots:

| Cumulative change | Robot time slowed | Acknowledgement p99 |
|---|--:|--:|
| Fair selection; R8 evaluated again when an author's site changes (under a profiler) | 27% | 4.1 s |
| R8 evaluated again when a decision's own robot changes; roles only when the configuration does | 0 | 3.5 s |
| A backlog is announced after 1 s, so that six peers do not forward what the client is still sending | 0 | 3.2 s |
| 96 instead of 64 bytes for a robot change | 0 | 2.0 s |

Evaluating 3 million pending changes after each block is too slow, and skipping some would weaken R8. So a
decision that awaits evaluation counts as effective. The wrong guess was that this would be rare with
invalidation by site: ordinary decisions kept the flooding author's site stopped. Counting rejected changes
as changes had the same effect.

## Omitted nonces

An overdue nonce gives a Byzantine replica a way to replace correct proposers: it sends its nonce to all
but them. Forwarding nonces would need a new message and room for one nonce for each pair of replicas.
Limiting objections to 1 s in 8 s for each peer needs neither, and two proposers are replaced within 1 s.

## Late heartbeats

The kernel retransmits an ended process's frames after its successor has started. A challenge cannot tell
that from a duplicate process, because replicas send only to the configured address. The report therefore
needs ten alternations at least 200 ms apart. A backlog that drains for over 2 s could still cause one.
