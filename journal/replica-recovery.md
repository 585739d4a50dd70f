# Replica storage and recovery

## Problem

With 1,000,000 robots and 1,000,000 past decisions, a replica must restart in 5 s and rebuild an empty disk in
60 s, from peers of which two lie. Replaying the history cannot do that: at about 50 us per signature,
verification alone takes 50 s. Certificates (12 kB a block) must also be pruned, so old blocks cannot be verified.

## Options for state transfer

The costs of the first two are estimates; they were not built.

| Option | Assessment |
|---|---|
| A Merkle root of the whole state in each block | A second tree over 2,000,000 records, updated in every block, for an event that is rare. |
| Periodic snapshot files | Hashing and writing 290 MB on all seven replicas at the same height, again and again. |
| A snapshot on demand, at the block that contains the requester's nonce | Free while nobody asks. A read transaction is the snapshot, and three equal manifests authenticate it. Chosen. |

The chosen design needs a block, and the requester may be the replica that the quorum lacks. After 2 s without a
block, peers therefore take the snapshot at their current height, which in a stalled cluster is the same for all.

## Measurements, in order

All are from `recovery_benchmark` on a shared 32-core machine at a load average of 57 to 87.

| Step | Finding | Change | Result |
|---|---|---|---|
| Restart | 6.5, 3.7, 6.2 s. The profile's largest item (16%) was the hash set of used robot keys. We had guessed the grant trees, but SHA-256 was 8%. | Build the set on a second thread | 4.3, 2.6, 2.8 s, alternating with the old build |
| Empty disk | 18.4 s: 3.3 s for the manifest, 8.6 s for 267 chunks, 6.3 s to load and rejoin. | None of its own | 14.7, 13.7, 13.8 s with the faster load and block pacing |
| Audit log, timeout | Hashing 2.7 GB took 33 s, so the attempts with 10 s and 20 s timeouts were wasted. | Scale the timeout with the number of decisions | Download starts after 30 to 43 s, not 63 s |
| Audit log, disk | Each source database used 7.4 GB afterwards, up from about 5.9 GB. An open read transaction keeps redb from reusing pages. | The log only grows, so bound the snapshot by its last key and hold no transaction | No growth in three further transfers |

The whole audit transfer still takes 92 to 137 s. It runs after the replica is back in service, so we left it.

## Detecting a rolled-back disk

R6 lets peers "show" a rollback without saying how. If one peer's word were enough, two liars could send every
restarting replica into rejoining, and a restart of all seven would never end. Waiting for three peers detects
less. A signed height costs a signature per block. We chose an HMAC of the replica's own position, which peers
store and echo: 48 bytes, one correct peer suffices, and only the author has to verify it.

## Bugs found

| Found by | Bug | Fix |
|---|---|---|
| Cutting power at every file operation | A crash while redb creates its file leaves one without a magic number, which redb then refuses for good. | Empty such a file if it is too small to have held data. |
| Reading the code after that | A deleted vote log beside an intact database looked like "no votes", which allows a double vote. | Refuse to start. |
| Deterministic simulation | Recovery kept a peer's first reported height, so a peer that once lied could never count again. | Keep the lowest. |
| Deterministic simulation, seed 10306 | A replica that crossed an epoch by snapshot erased its old key without signing a closing. With two liars withholding theirs, the cluster stopped permanently. | Sign the closing however the log reaches the epoch, and erase the key only once five closings exist. |
| Rereading | An empty replica reports that it has no blocks. With two liars that made three "pruned" reports, so a current replica asked for a snapshot and could have discarded its state. | Count only peers that are ahead. |
| Rereading | Sync preferred the peer that last delivered. A liar that sent one valid block per request set the pace: 419 ms for 100 blocks at a 4 ms round trip. | Peers take turns: under 100 ms. |

Our wrong guess in the epoch bug was to read "sign a closing and erase the key" as one step and to protect it
only against a crash, by storing the closing in the block's transaction. Keeping the key until the change is
certified is simpler and also survives the loss of the disk.

## Recovery with renewing robots

The first benchmark had no robots and a 64 MiB database cache. It now runs a simulator shard, the operator and the
checker, with one report window per second. `docs/performance/replica.md` has the six final runs. These came before them:

| Run | Restart, empty disk (s) | Outcome |
|---|---|---|
| Three cores, shared with a compiler | 5.9, over 40 | Peers needed 12 s to hash the state, so the first attempt's 10 s timeout was wasted. Not changed: an empty replica does not know the size. |
| Two runs without robots, one that stopped | | Benchmark bugs: a shard requires gateways for all sites, and memory was read from a killed process. |
| Seven shared cores, tmpfs, no liar | 2.3, 11.2 | Worst second's p99 142 ms, against 126 before. Audit log in 51 s. |
| Liars also sign stale state and equivocate; 30 subscribed sites | 1.7, 9.6 | Only four replicas attest: p99 1,769 ms in the restart, and all robots slowed down in the catch-up. Audit log in 42 s. |
| `false_history`, seven shared cores | 2.1, 16.8 | p99 1,802 ms and 1,373 slowdowns. The simulator was late in each bad second, by up to 94% of robot-time. |
| The same, robots on two cores of their own; real disk, cold cache | 10.2, 30.8 | p99 at most 207 ms, so the previous row measured CPU shortage. 82 renewals were missing and four robots slowed down. |

The four robots are probably an artefact, which we did not trace: acknowledgements waited 33 s, so a reinstatement can
carry an old version and be rejected, while a shard assumes that it applied. We first took those waits for a consensus
stall, but blocks kept committing. `false_history` also falsifies receipts, which leaves four true ones.

Serving a snapshot needed no change. Hashing takes the ledger's thread to 57%, but the attester has its own. One final
run still had a p99 of 453 ms in its worst second, after the replica was back, with the simulator late again.
`false_history` had always falsified the manifest, so nobody ever requested its false chunks. It now sends the true
manifest half of the time.

A cold cache misses the 5 s target. Loading alone took 1.9 s warm and 4.7 and 4.1 s cold, and 8.2 s in the run above.
Scanning key ranges in parallel was not tried. A first attempt to see certificates pruned ended at height 8,562, below
the retention of 10,000 blocks, and was repeated with more decisions.

## Rejoining beside two equivocators

On separate hosts an empty replica had its snapshot after 2.1 s and was active after 8.9 s. The 2.1 s was the clue: it is
the timeout for a cluster that commits nothing. With four correct voters, those that receive the liars' conflicting
prevotes see no polka and precommit nil. The polka was only announced once the round had failed, and the next round
failed in the same way, with longer timeouts. A local reproduction was in rounds 2 to 9 near the end of the outage.

| Option | Assessment |
|---|---|
| Vote before the nonce commits | Unsafe. The lost disk may have voted at the stalled height, which makes three double voters. |
| Attest before the nonce commits | Unsafe. The lost disk may have signed a receipt that four replying peers do not reflect. |
| Use the snapshot's nonce as the recovery nonce | Saves one block, and none if the snapshot was taken without one. Not built. |
| Forward a polka at once, from round 1 on | Only repeats signed votes, and costs nothing in round 0. Chosen. |

Five seeds, each with another replica absent for 60 s, 60 robots and `warehouse` delays. The five old runs came first,
not alternately, and the new build also had compact proposals. A consensus test fails without the forwarding alone.

| Build | Snapshot (s) | Active (s) | Slowest acknowledgement (s) |
|---|---|---|---|
| Old | 2.2 in all | 12.4, 12.7, 2.6, 16.2, 14.3 | 9.0 to 17.5 |
| New | 0.4 to 2.2 | 2.9, 1.7, 1.8, 2.5, 1.4 | 1.5 to 3.4 |

This helps only while the liars vote for the block towards somebody. Three faults have no liveness guarantee.

## The 30-minute run with two liars

| Run | Worst recovery (ms) | Worst after a gateway restart (ms) | Periods over 300 ms, of 41 | Largest liar (MiB) | Violations |
|---|--:|--:|--:|--:|--:|
| First, four cores | 4,380 | 3,110 | 12, up to 1,368 ms | 68 | 0 |
| Second, five cores | 1,530 | 0 | 0 | 27 | 0 |

One window per fault showed that the slow recoveries followed kills and not pauses, even kills of a redundant gateway.
We suspected failover, but p99 was 143 ms while the gateway was down and rose only when it *started*. The runner set the
parent-death signal between `fork` and `exec`, so each restart forked the 1 GB process that runs the robots, and
write-protected all of its pages. A child now sets that signal itself, which allows `posix_spawn`. The earlier run
without liars (2,820 ms) had the same runner and faults, so this very probably explains it too.

The second run also had one more core and a faster simulator. One pair of 40 s runs on the same four cores, before those
simulator changes and with a smaller heap, is nearer to the change by itself: p99 after the gateway restart fell from 307
to 94 ms, and recovery after four replicas restart from 2,180 to 1,770 ms. With only 120 robots, on busy cores, that
recovery took 1,170 ms, so restarting replicas, not the fleet's size, are probably most of what remains.

The liars grew by about 25 MiB in 10 minutes between restarts. That was the test tool, which kept frames of closed links
for replay; it now keeps frames only for behaviours that use them. Correct replicas stayed under 29 MiB in both runs.
The two largest sites' gateways level off at 18 MiB after 20 minutes. The others still grow slowly towards that. We
guess that they are filling their bounded header and version queues, but ran no longer test to confirm it.

## Known limit

A replica with an empty disk needs a block, hence five other voting replicas. With two silent replicas as well,
that is three faults, and decisions stop until one of the two returns.
