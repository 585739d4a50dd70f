# Detecting a damaged database

## Problem

Overwriting one page of `state.redb` made a replica panic in 4 of 10 trials. redb stores a checksum for each page, but
verifies it only during a repair, so a flipped bit inside a value is returned as data. A replica could attest it.

## Options

Measured on a shared virtual machine with a development build. The database had 1,000,000 audit records of 2,800 bytes
and as many state records of 270 bytes: 6.5 GB on tmpfs.

| Option | Time to open, three runs | Finds damage while running |
|---|--:|---|
| Catch the panic | Not built: it does not prevent wrong records | No |
| redb's scan at every start, and page checksums in memory | 6.9, 6.0, 6.7 s | Yes |
| Page checksums in a second file, verified on read | 0.8, 0.7, 0.6 ms | Yes |
| A checksum inside each value | Not built: it changes the format and leaves the tree's own pages uncovered | Partly |

redb's debug assertions were on for the scan and off for the second file, because they walk every page at each start.

The scan came first, on the guess that its cost was acceptable. It was not. The restart target is 5 s at this size,
and the reference workload reaches this size in two weeks. After a power failure of all replicas, the fleet would be
slow for the whole scan.

## Decision

The second file, with the scan as the fallback whenever the file does not match the database's header. The database's
format is unchanged, so the previous version still opens it; its writes change the header and so cause a scan.

The cost is two more syncs for each commit. The mean of 200 commits of 18 kB on the virtual disk was 5.3, 6.1 and 5.8 ms,
against 4.0, 4.0 and 3.8 ms in alternating runs with the checksum file on tmpfs. Commits are not on the renewal path,
and an acknowledgement takes over 700 ms. Without those syncs every power failure would need a scan.

A damaged page that is never read goes unnoticed until a query or a snapshot needs it.
