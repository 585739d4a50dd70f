# Bulk enrolment

## Problem

Enrolling 100,000 robots must take under 30 s, and 1,000,000 must be possible. All figures come from
`crates/qlease/benches/operator-commands.sh`: seven replicas on one disk of a shared 32-core machine, with a load
average of 45 to 110. Times are therefore pessimistic; bytes written depend little on that load.

## Batches

One decision for each robot would put 100,000 signatures, 260 MB, through consensus (an estimate). With 10,000
entries in a decision the whole log is 8.9 MB. Each batch waits 700 ms for receipts, so ten in sequence need at
least 7 s; the client keeps eight in flight. The first version took 3.2, 3.1 and 3.0 s for 100,000 robots.

## The failure at 1,000,000

We expected ten times that. Instead, two runs ended after 104 and 111 s with an unknown outcome for 410,000 and
550,000 entries: batches exceeded the 10 s timeout, and the client went on submitting more.

The benchmark's IDs are in random order, as serial numbers in a spreadsheet may be. Replicas keep robots in a
copy-on-write B-tree by ID. Once the tree has more leaves than a batch has entries, each entry rewrites a whole page.

Sorting by ID, by itself: the same binary with a shuffled or a sorted file of 300,000 robots, alternately.

| Order | Import, s | Written by one replica, MB | Slowest concurrent revocation, s |
|---|---|---|---|
| Random | 12.2, 12.1, 12.8 | 832, 826, 817 | 2.8, 2.3, 3.0 |
| By ID | 8.1, 7.8, 9.2 | 336, 343, 341 | 1.5, 1.9, 1.7 |

The last column matters most. It includes the 0.7 s receipt delay, and a revocation that stays uncommitted for 3 s
slows its whole site down (R8). The import now sorts. It also stops submitting after a timeout, except for batches
that remove trust; that gains no speed and only bounds the failure. 1,000,000 robots then took 28.6, 35.3 and 33.2 s,
with a slowest revocation of 2.1 s. That binary also had other changes to the replica.

## CSV

Of 46 generated variants of a sample file, 28 gave the same result, one had no rows, 16 changed a value and were
rejected with its line or cause, and one was wrongly rejected: a site name in decomposed Unicode, as macOS writes it.
The reader now normalizes. Rereading the parser showed a worse fault that no variant had: an unclosed quotation
mark in an ignored column swallowed all later rows silently. A cell that contains a further line with a key hash is
now an error.

An import does not update enrolled robots unless asked. An old file would otherwise give back a zone that an
operator removed since, with a freshly read version, which is the retry that R5 forbids.

## Reads of a large fleet

With 1,000,000 robots on eight cores. The first figure is a single run on a busier host, where the unchanged `robot list` took 9.0 s
instead of 4.9 to 5.9, so that row overstates the gain.

| Change | Before | After |
|---|--:|--:|
| Look up IDs in order: a repeated import | 23.7 s | 11.2 to 14.4 s |
| Search for no suggestions before blocking an ID: scans of the fleet | 3 | 1 |
| Count an unfiltered console list without reading records: first page | 549 to 1,172 ms | 219 to 240 ms |
| Compression level 1 for `audit export` of 30,000 decisions, alternately three times; the file is 1.4% larger | 8.0 to 8.9 s | 4.4 to 5.4 s |

The benchmark's revocation during an import used to block an unknown ID, so its 9.1 s included those scans. It now revokes an enrolled robot,
and blocking has its own row. Concurrent pages were not tried, because a replica gives one client a third of its time.
