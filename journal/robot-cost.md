# Robot CPU time and radio bytes

## Problem

On the reference workload a robot used about 165 µs/s of CPU against a target of about 92, and 4.5 kB/s of
radio against 4. The last section has today's aim. All runs below shared a 32-core virtual machine with a load
average of 4 to 235, so compare times only within one table.

## Roofline

By arithmetic, for each robot-second, with 37 µs for a verification (the time that the target implies) and an
estimated 40 ns for a SHA-256 block:

| Work | Count | µs/s |
|---|--:|--:|
| ML-DSA-44 verifications: 0.18 certificates | 0.9 | 33 |
| Chain steps: five chains, 25 ms each | 200 blocks | 8 |
| HMAC of 8 datagrams sent and 8 received | 90 blocks | 4 |
| Proofs of 2.4 new peers | 25 blocks | 1 |
| Checks | 100 | 0.5 |
| Sum | | 46 |

A `perf` profile of the simulator put most of the rest on loads that miss the cache, `malloc` and `memmove`.
A robot is called about 30 times a second, and its state is cold each time.

On the radio, 0.18 certificates of 12.9 kB and the renewals between them are 2.5 kB/s. Three datagrams for each
key proof are 0.9 kB/s, half of it IP and UDP headers. That leaves 0.6 kB/s for proofs, losses and changes of signer.

## Each change

`fleet_cost`, now `benchmarks/run robot-core`, runs 1,000 cores on one thread in virtual time. Each row adds one
change to the row above. The builds ran in turn, three times, and the byte counts repeat exactly.

| Change | CPU, µs/s | Affected calls, median µs/s | Peers, B/s |
|---|---|---|--:|
| Start | 165, 169, 156 | | 1,903 |
| Contacts of 80 bytes inside the robot, with a copy of the zones | 123, 146, 115 | checks 21 to 5, peer datagrams 42 to 28 | 1,903 |
| Key ID from the sender's key hash: one index and one HMAC fewer | 122, 141, 120 | contacts 15 to 13 | 1,903 |
| First two outputs stored inline | 122, 125, 117 | within noise | 1,903 |
| Five chains hashed interleaved | 121, 107, 114 | gateway datagrams 66 to 58 | 1,903 |
| Flags in the type byte, and 96-bit tags (about half each) | 134, 120, 106 | within noise | 1,781 |
| Seven cached tree levels instead of 64 roots | 115, 124, 115 | within noise | 1,636 |
| **No robot ID in shortened proofs** | 111, 100, 104 | within noise | 1,591 |
| Keyed BLAKE3 instead of HMAC (rejected) | 114, 130, 132 | peer datagrams 27 to 35 | 1,591 |

The copy of the zones is a risk: a missed refresh would keep a removed grant trusted. Every check in a debug
build therefore compares the copy with the cache entry.

An earlier attempt at interleaving the chains had gained nothing. This one prepares five padded blocks
and then compresses them in a row, so that no other work lies between the SHA instructions.

I expected BLAKE3 to win, with two compressions for HMAC's five. It did not on a processor with SHA instructions,
although the other calls were also slower in those runs. The patch is in `experiments/blake3-pair-mac`. Storing
HMAC's key schedule would save an estimated 1.3 µs/s for 64 KiB, and was not built.

The 64 roots were learned in pairs, so their mask carried only 32 bits of information, and a miss cost six siblings.
With all levels cached, a miss usually costs one. An eighth level would save a sibling in under half of the first
minute's contacts, cost 16 bytes in every request, and exceed the memory budget.

### Chain steps through the library's hasher

`ChainCursor` padded its own blocks and called the `compress256` of `sha2`; commit 4a2836b has it.
A release build hashed five chains by 20 steps, 10,000 times, in each of three ways. They alternated five times on
a machine with a load average of about 110, and gave equal values.

| Version | ns per step | Median for 200 steps a second, µs/s |
|---|---|--:|
| `ChainCursor` | 112, 103, 90, 96, 77 | 19 |
| **`Digest::compute`, one chain after another** | 138, 137, 127, 130, 127 | 26 |
| `Digest::compute`, chains interleaved | 137, 129, 128, 123, 125 | 26 |

The difference agrees with the 8 µs/s measured on whole robots above. That is under 0.001% of a core, which no
robot needs, so hand-written SHA-256 padding is not justified and `ChainCursor` was removed. Interleaving gains nothing
through the hasher, so it went too.

### Polling of revoked neighbours

A robot asked each neighbour without a grant for a proof twice a second, although a neighbour that senses it sends
the proof unasked. In one site of 1,400 robots, from 7 to 15 s after 500 revocations, with two seeds:

| Version | Peers, B/s |
|---|---|
| Every contact is polled | 3,256, 3,020 |
| **Only one-sided contacts** | 2,328, 1,996 |

The first version also stopped polling after a proof that a hint had deferred, which a test caught. During the
incident itself the bytes did not change measurably. Contact to trust p99 there was 87 and 449 ms before, and 133
and 281 ms after. The high values came with a generator lag above 11 ms, as did 360 ms and 0.044% degraded at the
incident's site in a 4,000-robot run.

### An index of cached grants (rejected)

Each hint and each removal set reads every cached peer. I guessed that this costs several µs/s, and kept one byte of each grant index
in a separate array. `fleet_cost` ran with 200 s of warm-up and 62 decisions a minute, all six runs at once. The machine's speed varied,
so the table also has peer datagrams, which the change does not affect.

| Version | Gateway datagrams, µs/s | Peer datagrams, µs/s | Ratio |
|---|---|---|---|
| **Linear search** | 102, 111, 110 | 27.0, 28.6, 28.5 | 3.8, 3.9, 3.9 |
| Index | 93, 124, 124 | 22.8, 32.9, 33.5 | 4.1, 3.8, 3.7 |

The patch is in `experiments/peer-cache-index`.

## The meter

The simulator did not count `poll_transmit`, `poll_event`, `poll_timeout` or `get_motion_mode`. `poll_timeout`
read every contact, so it also took cache misses away from counted calls. All four now count, and **earlier
figures are too low**. The meter subtracts the least cost of its clock reading. With empty calls in place of the
core's, it reports 1.0 µs/s.

It still counts `import_pair_key` at each contact, which a real robot does once at boot. Freeing a sent payload
happens in the caller and does not count.

## Result in the simulator

Both cores under the corrected meter, side by side: 700 robots on `warehouse`, 12 decisions a minute, 40 s.

| Core | CPU, µs/s | Peers, B/s (first run) |
|---|---|--:|
| Before | 280, 250, 213 | 1,940 |
| After | 240, 216, 175 | 1,628 |

The gain is 14 to 18%, against 37% in the benchmark, and the same code costs about twice as much here. A fleet thread
makes system calls between calls of the core and sleeps up to 2,000 times a second, so my guess is that code and
branch history are cold too. I did not confirm that. Pinning the threads gained nothing (172 against 161 µs/s).

On the reference workload with `warehouse`, peer traffic fell from 1,942 to 1,634 B/s and the total from 4,557 to
4,363 B/s. Gateway traffic, which none of these changes affects, was 2,615 and 2,729 B/s in those two runs.
Degraded time was 0.0002% in both, and contact to trust p99 was 79 and 77 ms.

## The figure follows the machine

The reference workload gave 128 to 134 µs/s on a quiet machine, and 180 to 192 on a busy one after the simulator's event loop changed.
To rule out a regression, the builds before and after ran alternately for 30 s on the busy machine, without Byzantine replicas.

| Build | Robot CPU, µs/s | Simulator, cores | Server CPU, µs per renewal |
|---|---|---|---|
| `e617ae3` | 190, 194, 205 | 2.54, 2.51, 2.63 | 486, 470, 478 |
| `8fcd111` | 189, 189, 194 | 2.42, 2.32, 2.39 | 522, 489, 496 |

I did not look into the servers' 4 to 8%. The second build ran through `qlease-chaos`, and has other server changes.

## With key proofs in batches

The roofline for each robot-second is now about 55 µs, by arithmetic with 29 µs for a verification and 40 ns for a SHA-256 block:

| Work | Count | µs/s |
|---|--:|--:|
| ML-DSA-44 verifications | 1 | 29 |
| 24 proofs sent and 24 received | 290 blocks | 12 |
| Chain steps | 200 blocks | 8 |
| Session tags, and the grants of 2.5 new peers | 130 blocks | 5 |

The core benchmark gave 95, 116 and 111 µs/s for `be7880b` on an idle machine, and the same program 224 to 266 on a busy one. The simulator gives
about 300. In its profile, signatures and SHA-256 are each about a fifth of the core's time, so there they exceed the aim of 100 by themselves. No other function stands out.

Retained output queues, a reserved item list and an early exit from the planning pass before a batch gave 160, 162 and 170 µs/s together, against 146, 157 and 159.
The patch is in `experiments/retained-output-queues`. With the later changes to failover and timers, the idle machine gives 109, 124 and 104. **The aim is still missed.**

What remains is a trade-off. Refreshing only every 1.1 s would halve the proofs, and lose the margin for roaming gaps. Keeping each replica's expanded ML-DSA matrix
would save about a third of a verification, and take 16 KiB for each replica and another library.

## Not built

| Option | Estimated gain | Cost |
|---|---|---|
| Gateways name admitted indexes, so that robots drop stale nodes before a proof fails | 90 B/s | A new field in lease updates |
| Key proofs refreshed at 2.7 s instead of 2.5 s | 50 B/s | One transmission fewer before trust lapses |
| Several decisions in one site version | Up to the whole certificate traffic | Later acknowledgements |

At 300 decisions a minute in one site of 700 robots, degraded time was 0.007% with either core (one 40 s run), so
the earlier 0.05% did not recur. I did not investigate the degraded window at 6 Mbit/s.

## With syncs and FN-DSA

The aim is now 200 µs/s in the simulator. In a `perf` profile of 1,000 robots, FN-DSA verifications are 18% of the core's time, and no other function stands out.
Four changes avoid cache misses: the fields that a check reads share a cache line, a request is planned only for a contact that lacks a proof, the tracker
remembers each contact's index, and a sync's proofs are not sorted.

The builds ran alternately on 32 idle cores, with `warehouse+steady+byzantine+30s`:

| Build | Robot CPU, µs/s |
|---|--:|
| Before | 235, 243, 224 |
| With the four changes | 232, 222, 232 |

**The gain is within the noise, and the aim is missed.** That workload has 4,000 robots and unannounced contacts, so each robot handles 7.6 frames a second with cold
caches. Keeping each replica's decoded key would save about 5% for 7 KiB, and was not built.
