# The cost of a block on the ledger thread

## Problem

One thread admits, agrees on, executes and stores decisions. On seven four-core hosts it took 200 to 280 µs for each, so a block of
1,920 took 500 to 700 ms. A rate of 5,000 a second needs about 120 µs, and 10,000 needs about 70.

| Roofline for a decision of 2.7 kB, by arithmetic | µs |
|---|--:|
| Disk at 150 MB/s: the vote log | 18 |
| The audit log | 19 |
| The commit log and its checkpoint | 7 |
| CPU: one SHA-256 of the block, and nine levels of the Merkle tree | 3 |
| Three copies, and about 100 cache misses in the fleet, the mempool and the write buffer | 12 |

So the disk allows 23,000 a second even with both copies of the block. The thread's trouble was that it waited for each write, and
that its own work was ten times the minimum.

## Changes

The first profile had no large function. Of 176 µs on eight cores of a loaded machine, glibc's allocator took about 35, B-tree searches 25,
SHA-256 22, the kernel 21 and `memmove` 15. That machine's totals varied by half between runs, so each row gives the profile's share
of the work that the change removes. Each is from one run.

| Change | Before (µs) | After (µs) |
|---|--:|--:|
| mimalloc | 35 | 11 |
| A decision's hash covers the hash of its signatures, and execution compares bytes with the mempool's copy. One pass over the signature replaces four. | 22 | 14 |
| An encoding allocates its exact size, and other threads frame the logs' records (`memmove`) | 15 | 12 |
| The block's commit extends the search index, which had read each entry back and synced by itself | 4.5 | 0.9 |
| The check for a repeated decision uses a hash set in the write buffer, on arrival and in execution | 3.4 | under 2 |
| The network thread hashes the signature | 2.6 | Not measured |
| A block's records are copied when they change, without a second search of the fleet | 2.9 | Not measured |

Two writes moved to other threads, which a CPU profile on tmpfs cannot show:

- The vote log stores a large block while the prevotes travel, and the thread admits decisions meanwhile. The next record waits for
  it. A heartbeat must not count it before that, or a power loss would look like lost votes (R6). The existing simulation missed that
  mutant, because it restarts all replicas together and they forget each other's counts. It has its own test now.
- Execution hands audit entries to the disk in portions of 1 MiB. The commit record still follows their last sync.

| Seven four-core hosts, 40 ms apart; one or two runs each | Commit (µs for a decision) | Capacity (decisions a second) |
|---|--:|--:|
| mimalloc | 50 to 76 | 6,000 |
| With the background writes, one signature hash and exact sizes | 33 to 42 | 7,500 to 8,000 |
| With all changes | 30 to 41 | 8,300; 9,620 |

The capacities also include changes to the transport and the mempool that were made in between.

## What was not chosen

| Option | Reason |
|---|---|
| Write the block once: the vote log and the audit entries refer to one copy | Not built. Each proposal that fails would stay in a permanent segment, up to 12 MB at a Byzantine proposer's wish. With both writes overlapped it would save disk bandwidth, which is not the limit. |
| Act on a block before its audit entries are synced, and redo it from the vote log after a crash | Not built. It needs two vote logs and a second recovery path, and the write would then delay the next vote. |
| Execute during the votes | Not built. The registry cannot roll back. |
| Skip the check for a repeated decision if the mempool holds it | Not built. A mempool bug would then make replicas diverge. |
| Transparent huge pages (`MIMALLOC_ALLOW_THP=2`) | 10,130 a second against 9,620, in one run each, which is within the noise. Page faults are 7% of the thread, so this deserves more runs. |
| No return of free memory (`MIMALLOC_PURGE_DELAY=-1`) | The thread was 31% busy, against 28 to 36% without it. |

mimalloc costs memory. With 1,000,000 robots, and a page cache that is 12 MiB smaller, a replica peaked at 574 to 579 MiB against
562 to 564, and at 770 to 776 MiB against 744 to 800 while it loaded a snapshot. Those are three alternating runs.

## What remains

A voter's thread used about 100 µs on the slowest host before the last four changes. It decodes the payload twice, rebuilds it from the
mempool and copies it for the vote log. Keeping a block as a list of the mempool's decisions would remove those 10 µs or so. The rest is
mostly cache misses, spread over the fleet's B-tree, the mempool and the write buffer.
