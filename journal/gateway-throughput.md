# Throughput and overload of a gateway

## Problem

With the sync, a saturated core renewed at 0.54 to 0.61 of a bare UDP server's rate, and seven cores served 100,000 robots with key proofs.
In a profile with 20,000 robots, user code took 74% of the time, over half of it in cache misses on the recipients of proofs.

Unless marked as local, figures are from an idle 32-core virtual machine. Its cores are probably hardware threads: four give the bare server 3.0 times the rate of one.

## What robots send

A gateway counted this for 500 full robots on `warehouse`, in virtual time, for each robot-second:

| Notice | Scheduled syncs | Proofs in each | Extra syncs with proofs | Empty syncs | Pushes |
|---|--:|--:|--:|--:|--:|
| 2 s | 1.0 | 19.5 | 0.40 | 0.10 | 0.44 |
| None | 1.0 | 14.8 | 2.4 | 0.09 | 2.5 |

The light generator had sent no extra syncs, status or contact reports, and no gateway forwarded its proofs. It now sends these rates, with a grant table and
an access point for each 60 robots. Its "p99" of proofs had divided the number of syncs by that of proofs, and so was the 5th percentile. A proof that a newer
one overwrites now counts as lost, which is strict: jitter alone causes 0.1 to 1%.

## Roofline

| For one sync with 20 proofs | µs |
|---|--:|
| The kernel's receive and send, measured with the bare server | 5.6 |
| Two HMACs over 400 bytes each, 16 blocks of 40 ns | 0.65 |
| 60 cache lines from memory at 8 ns each: two for each proof sent, and 20 of the robot's own state | 0.5 |
| Sum | 6.75 |

## Each change by itself

CPU time for a renewal with 20 proofs on one saturated core, with 50,000 robots:

| Build | µs |
|---|---|
| Without the arrival log and prefetching | 31.4, 26.4, 28.7 |
| With both | 16.1, 15.2, 15.3 |
| Also huge pages | 13.6 |

- **The arrival log.** A sender appends a proof to its recipient's log of 32 entries, and the recipient stores them all while its links are in the cache. Three
  passes over a set prefetch the logs' heads, prefetch their next entries, and append. One pass would not do, because each unlock waits for the preceding store.
- **Pulling** proofs from their senders' sessions would make a forwarded set cost O(1). But most contacts begin with a refresh that their recipient does not
  expect, so it needs a second mechanism. Not built.
- **A backup gateway** overwrites the previous period's proofs in the log, and defers the records of the robot's own. Only a direct sync or a notice applies them.
- **Forwarded datagrams** leave in one segmented message for each batch, and a socket filter gives each to a random thread. Not measured by themselves.
- **The directory's lock** has a shard for each thread. Not measured by itself.
- **Huge pages** are set in the systemd unit, because mimalloc reads that option only before `main`, and the other commands keep them off.

## Overload

A thread with a lasting backlog drops requests by their time in the socket, with a limit for each priority. Light robots on one core, with one download in three renewals:

| Robots | 30,000 | 40,000 | 50,000 | 60,000 | 100,000 |
|---|--:|--:|--:|--:|--:|
| Renewals within 300 ms, % | 100 | 100 | 100 | 100 | 99.1 |
| Proofs in time, % | 100 | 99.3 | 97.0 | 88.5 | 13.5 |

## Wrong guesses

- **Shedding forwarded sets first** looked cheap. But a gateway that misses a robot's sets takes it for cut off, and pushes its proofs. So did removing the whole
  set from a renewal. Forwarded sets now go late, and a renewal keeps an empty set.
- **Grants of version 256 or later** were at first left out of the log as rare. In a site that has run for a day, nearly all have one.
- **A closed loop** below one sync a second for each robot makes every peer new and every robot cut off, and then measured 60 to 97 µs for any build.
- **Huge pages showed no gain locally,** where compilers shared the caches.
