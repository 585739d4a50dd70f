# The block log

## Problem

Each block was one redb transaction on the ledger thread, with four syncs. A decision was written to the vote log, the
block table and the audit table, and redb rounds each value up to a power of two of pages. A decision retained 8.7 kB in
a burst. Quick repair writes the allocator's whole state at each commit: 16 MB with a 43 GB file, and 61 MB with the
167 GB that the reference workload reached in a year.

All timings below are from a shared 32-core virtual machine. "Burst" is seven replicas on eight cores, two of which
equivocate, with 300 sites, 40 ms round trips and 125 MB/s disks.

## What the log holds

| Option | Result |
|---|---|
| Whole blocks, executed again at a start | Not built. Certificates take 12 kB a block, so at one decision a block the segments could never be kept. Replay would verify signatures, and local records would need a second mechanism. |
| One log of writes, with decisions copied out at each checkpoint | Not built. One sync, but each decision is written once more. |
| An LSM library in place of all of it | Not tried. The simulation must tear every file operation, and both released formats need redb anyway. |
| **Audit entries in permanent segments, all other writes in temporary ones** | Chosen. Two syncs. Blocks refer to audit entries, and not the reverse. |

The log is below the `Storage` trait, so the ledger is unchanged: a commit is durable when it returns, and a view sees every
commit. Closings, the disk status and snapshot chunks take the same path as blocks. The in-memory storage of the simulations
was deleted, and they now run this code on a simulated disk.

Migration renames one table and stores the first checkpoint record under the old name, in one transaction. The old releases
then fail on the table's type, whose name says which version is needed. Changing the vote log's magic would also stop them, but
with the advice to empty the data directory.

| Burst of 1,208 decisions a second, alternating runs | Acknowledgement p99 (ms) | Median (ms) | Ledger busy |
|---|---|---|---|
| Release 0.2 | 1,745; 1,540; 1,860 | 1,491; 1,327; 1,630 | 71 to 78% |
| With the log alone, built without link-time optimization | 1,532; 1,442; 1,532 | 1,155; 1,163; 1,229 | 35 to 51% |

## The vote log

Dropping the block from the vote log is wrong: if all replicas lose power after their precommits, they are locked on a block that
nobody has. But a proposal or prevote of round 0 creates no lock. So only their signatures are synced before they leave, and the
block is synced while they travel. After a crash in between, the core is handed the recorded prevote in place of the one that it
asks for. Later rounds are excluded, because a replica that forgot reaching one could then lock in an earlier one.

| 808 decisions a second on 20 MB/s disks, which loads them like 5,000 on 125 MB/s | Acknowledgement p99 (ms) | Median (ms) |
|---|---|---|
| Block first | 1,540; 1,565; 1,597 | 1,221; 1,237; 1,286 |
| Signatures first | 1,425; 1,425; 1,491 | 1,122; 1,180; 1,130 |

At 1,608 a second on 125 MB/s disks the eight cores were saturated, and the difference was lost in the noise (p99 of 2,179 to
3,457 ms against 2,277 to 3,080). Blocks under 256 KiB keep the old order, which loses no round in a restart.

## Finding a decision by its digest

With the log alone, the cost still grew: digests are random, so each record rewrites a page of the tree once the tree is
larger than a checkpoint. Records are now appended in sequence order. A 16-byte key goes to four trees, each 16 times larger than the
last, and a tree passes adjacent keys on. Whole records in such trees would cost about a page for each level. Snapshots
list the old table in digest order, so the new layout starts with rules version 3.

| Bytes written for a decision, without the vote log | After 300,000 | After 3,000,000 |
|---|--:|--:|
| Blocks of 500: one tree (`--rules-version 2`) | 4,632 | 6,460 |
| Blocks of 500: levels | 3,665 | 3,731 |
| Blocks of one: one tree | 51,674 | 85,813 |
| Blocks of one: levels | 43,901 | 52,537 |

These are single runs that counted changed pages of the page cache. The benchmark now counts write calls, and gives
3,595 and 3,960 bytes for blocks of 500, and 44,342 and 52,834 for blocks of one. So the cost is not quite constant. A window holds four or
five checkpoints, which may explain about 5 kB of the last difference; the rest was not traced.

What still grows: each further level, and quick repair's allocator state. That is 0.4 MB for each GB of the database, which now
gains about 0.3 kB a decision, and it is written once in about 2,300 blocks. By arithmetic it adds 1.3 kB to a block of one decision
for each year of the reference workload. Without quick repair, a restart after a crash would read the whole database.

### Sorted runs in place of the levels

The growth in a burst was the second level, which rewrote 16 keys of about 23 bytes for each that it gained.

| Option | Assessment |
|---|---|
| Levels with a ratio of 4 | Not built. About 4% for ten times the history, by arithmetic. |
| A hash table on disk | Not built. Constant, but a page for each key more than doubles a burst's writes. |
| An index by creation time, to which honest decisions append | Not built. Receipts and queries name only the digest, and snapshots lack the time. |
| **Runs of full pages that merge like a binary counter, in 64 partitions** | Chosen. 27 bytes for ten times the history, by arithmetic. A merge holds a 64th of the keys at most. |

The first version forgot the reads. After 1,500,000 decisions a look-up read about three pages and took 30 µs on a loaded machine, twice for each
decision. Each run now has a Bloom filter of one byte a key, up to about 32 MB in all.

| Bytes written for a decision, one run each | Blocks of 500, after 300,000 | After 3,000,000 | Blocks of one, after 300,000 | After 3,000,000 |
|---|--:|--:|--:|--:|
| Levels, with a page cache of 16 MiB | 3,595 | 3,960 | 44,342 | 52,834 |
| Runs, with [frequent checkpoints and 4 MiB](flat-memory.md) | 3,827 | 3,898 | 46,056 | 57,526 |
| 256 small blocks end each window of the benchmark | 3,848 | 3,902 | 44,065 | 58,719 |
| A step of the search index spans segments | 3,849 | 3,924 | 44,166 | 48,030 |
| 512 small blocks end each window | 3,883 | 3,971 | 43,822 | 48,105 |
| A view keeps the unchanged filters | 3,882 | 3,962 | 41,888 | 42,751 |

So a burst grows by 2%, although mostly because a short history became more expensive. Three guesses about the single blocks were wrong: twice
that a burst's checkpoint fell into their window, and that redb wrote certificates twice. `strace` found two causes:

- The writes were 64 KiB segments of the search index, which was about 1,800,000 entries behind since the benchmark's restarts. A step ended with each
  segment, so it indexed fewer entries than a block added. That was probably most of the difference above that was not traced.
- The remainder was 4 KiB pages from one thread, 1.3 a decision against 0.16, while the checkpoints wrote nearly the same. Each view loaded all filters
  through the page cache, and redb lets a reader write buffered pages to make room.

## Writing a checkpoint

With 1,000,000 robots a checkpoint writes about 160 MB, which one sync would put in front of the logs' syncs for over a second at 125 MB/s.

| 1,000,000 robots, blocks of 500 | Bytes for a decision |
|---|--:|
| One transaction, one sync | 6,002 |
| A sync after each 2 MiB | 8,597 |
| A sync after each 16 MiB | 8,575 |
| The same, in transactions of 2 MiB that become durable together | 6,069 |

Two guesses about the increase were wrong: that the portions were too small, and that the kernel counted whole folios. redb evicts a
large transaction's pages and writes them again with their checksums at the commit, and only the page cache had hidden that.

On the available disk (570 MB/s) portions gained nothing measurable: the slowest block took 75 to 256 ms without them and 73 to 183 ms
with 2 MiB. They stay for slower disks, on arithmetic alone.

## What remained on the ledger thread

[The cost of a block](block-cost.md) continues from here.

A decision of a fetched block takes about 80 µs on idle cores with 1,000,000 robots. In a profile with 300,000, the signature took
about 30%, the state change and Merkle tree 17%, the write buffer 7%, the look-up of repeated decisions 6%, the appends 6% and the
search index 5%. `malloc` and `free` were about 17%, spread over all of these.
