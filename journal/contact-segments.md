# Contact history in segments

## Problem

A gateway held each robot's reports in memory, loaded all of them at a start, and scanned all of them for a query. With 50,000 robots, 0.4.0 took
3.1 GiB, answered with an empty list for 22 s after a restart, and failed three of eight simultaneous queries. Hashes of 8 bytes doubled that memory.

## Options

| Option | Result |
|---|---|
| Postings in an embedded database | Not built. 50,000 robots would insert 140,000 rows a second, for an index that is read a few times a day. |
| Coverage in memory, with a checkpoint | Not built. It needs a second durable structure that must agree with damaged and removed segments. |
| **A log, sealed into immutable segments** | Chosen. The log keeps its format, so a file of 0.4.0 is only a large log. Memory holds only unsynced reports. |

A segment's coverage counts only after its bucket of the subject has been read, so damage gives a gap and never a covered period without its contacts.
A test flips each byte of a segment.

Eviction is now by time for the whole site, so it cannot protect robots from each other. A byte rate for each robot does, and no size
removes a segment in its first 75 minutes. The cost: a deleted state directory is no longer rewritten from memory, and a disk that blocks reads fails the query.
The site's other gateways have the same reports.

## Measurements

`benchmarks/run contact-history 50000`, on a machine with a load of 45 on 32 cores, with the files in the page cache. The query covers 50 minutes and finds 17,170 robots.
The command takes 0.2 s without any history.

| Change | Answer after a restart, s | Eight at once |
|---|--:|---|
| Segments, with a hash map of witnesses | 1.35 to 1.44 | Three time out |
| Witnesses in the segments' order, intervals joined in place, and two queries at a time (not measured apart) | 0.85 to 0.89 | 0.6 to 1.9 s |

The profile showed cache misses in the map, and not the checksums that I had expected. Peak memory is 59 MiB without history, 95 MiB with eight queries,
and 285 MiB while sealing, which is 4.6 KiB for each robot. The index is sorted in eight passes, because all postings at once would add 4 KiB. Converting
the file of 0.4.0 took 82 s, during which a query scans that file and can time out.

## Which sites a query asks

Every configured site is asked. Those other than the subject's read one bucket of each segment, and send an empty list unless it has a contact.
No smaller set can be right. If a suspect stands in another warehouse, it has no session there, and only that site's gateways hold the witnesses' reports.

| Source of the set | Contact that it loses |
|---|---|
| The registry's history of the subject | A robot that was moved on paper only, or delivered to the wrong site. That was [a bug](bugs/contacts-omit-robots-of-other-site.md), and has a test. |
| The subject's own reports | All of a stolen or switched-off robot. A suspect's word cannot bound the search for it. |
| Gateways publish a filter of the foreign IDs that their robots sensed | Those since the last publication, and all of a gateway whose uplink was down. To exclude both, the client needs a fresh statement from each gateway, which is the present query. |
| Gateways tell the subject's site about a foreign ID | A gateway cannot map a hash to a site, because it may not read other sites. A lost message would look like no contact. |

The last two also put data from untrusted gateways into a shared place, where one site could flood the others. None was built.
