# Searching the audit log

## Problem

A filtered page must take under 1 s with 300,000 decisions, also from a new process and when nothing matches. A
Byzantine replica must not hide a match. The only filter, `--operator`, read the whole log in the client, which took
27 s on loopback. The database has 1.3 GB, mostly signatures; the searchable fields are under 25 MB.

## Options

| Option | Result |
|---|---|
| Scan in the client | 27 s. Kept only for rules version 1, whose replicas may not know the query. |
| An index in the client | Not built. Each new machine would first download the whole log. |
| Follow each robot's `previous_sequence` | Not built. It serves one filter, and omits rejected entries. |
| An index in the replicated state | Not built. It needs a migration under consensus, and enlarges snapshots. |
| Rows in each replica's memory | Not built. At 50 decisions a minute they grow by about 2 GB a year, and each restart reads the log. |
| Rows in each replica's local table, scanned in bounded steps | Chosen. 0.25 to 0.42 s without a match. |

A query names its last sequence, and its budget counts row bytes. Its result therefore does not depend on segment
boundaries or on new decisions, and the ordinary quorum read compares it. Time cannot be bisected, because a
decision's time is its author's claim.

The scan runs on the ledger thread, under the caller's CPU quota. With one client searching without pause, and seven
replicas on four cores, five revocations took 0.83 to 1.09 s instead of 0.79 to 0.82 s. The scan is linear. A log of
many millions of decisions would need a summary for each segment, such as a time range and a Bloom filter.

## Wrong first attempt

The audit page and the recent changes repeated their whole query every 2 s. After an import, that would read five
1 MB decisions over the site's uplink for each open page. They now ask only for decisions after the last known sequence.
