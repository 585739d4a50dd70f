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
| Also the backup's logs and admission, which came later | 15.6 |

The last is 43% of the roofline. The rest is spread evenly: no function of the gateway has over 6%. A link takes 120 bytes, and a sync or a push scans all of
them up to six times. Links of 64 bytes, with their states in a separate array, are the next step. Four threads gave 2.6 times the rate of one.

- **The arrival log.** A sender appends a proof to its recipient's log of 32 entries, and the recipient stores them all while its links are in the cache. Three
  passes over a set prefetch the logs' heads, prefetch their next entries, and append. One pass would not do, because each unlock waits for the preceding store.
- **Pulling** proofs from their senders' sessions would make a forwarded set cost O(1). But most contacts begin with a refresh that their recipient does not
  expect, so it needs a second mechanism. Not built.
- **A backup gateway** overwrites the previous period's proofs in the log, and defers the records of the robot's own. Only a direct sync, a push or a notice applies them.
  Four gateways with one thread each delivered 72% of the proofs of 70,000 robots in time before, and all of 80,000 after. Two gateways delivered 61% of 70,000 before,
  and 77% of 60,000 after, so they gain little. One serves about 40,000.
- **Forwarded datagrams** leave in one segmented message for each batch, and a socket filter gives each to a random thread. Not measured by themselves.
- **A busy thread sleeps for 0.5 ms** between short batches. Two gateways with eight threads took 100 instead of 109 µs for each of 30,000 light robots. Before it, the
  first 10 s of `large-site` had a p99 of 557 ms and 78% degraded time, and the generator fell behind. Since then they have had 118 and 129 ms and none, but that build also had
  admission and the backup's logs, and the first run's host was busy.
- **The directory's lock** has a shard for each thread. Not measured by itself.
- **Huge pages** are set in the systemd unit, because mimalloc reads that option only before `main`, and the other commands keep them off.

## Where the time goes

A later profile of the saturated core, with `perf`'s timer on a busy machine. The shares are scaled to the idle machine's 13.1 µs.

| Part of a sync with 20 proofs | Share, % | µs | Roofline, µs |
|---|--:|--:|--:|
| The kernel's receive and send | 48 | 6.3 | 5.6 |
| Waiting for sessions, links and logs from memory | 11 | 1.5 | 0.5 |
| SHA-256 | 6 | 0.8 | 0.65 |
| Storing, recording and encoding proofs | 15 | 2.0 | |
| Decoding, the lease, rate limits, admission and allocation, none over 2% | 20 | 2.5 | |

The thread never waits for a lock or a disk. Six runs each, alternating in pairs, took 17.7, 13.9, 13.3, 13.4, 19.5 and 20.5 µs before the changes below and the backlog, and
13.3, 12.5, 13.0, 12.3, 17.1 and 13.8 after. The best runs differ by only 8%. Each change's own effect is from one run, as user time over kernel time, which was 1.22:

| Change, each with the earlier ones | Ratio |
|---|--:|
| Hints for the position of a link, inlined codecs, fewer allocations, and earlier prefetches | 1.39, so no gain |
| Reads instead of prefetch instructions for links, and one session prefetched at a time | 1.23 |
| Logs whose next entry can be read without their lock | 1.08 |

The wrong guess was that prefetching worked. Links still missed a whole datagram after their prefetch, so the CPU probably drops long bursts of them. And each unlock waited for the
prefetch before it. Batches of 128 instead of 32 gained nothing.

**What stands in the way of 70%:** that allows 9.6 µs, and the first three rows take 8.6. All other code would have to shrink from 4.5 to 1 µs. Links of 64 bytes instead of 128 would save
about 0.4. The rest needs another way through the kernel, such as AF_XDP.

## Seven cores

| Build | Robots | Renewals in time, % | Proofs in time, % |
|---|--:|---|---|
| Before, without grant tables | 100,000 | 100, 100, 100 | 100, 100, 100 |
| | 200,000 | 83, 93, 93 | 63, 87, 89 |
| The log, and policy A below | 200,000 | 100 | 90.5 |
| All changes, and A with advice | 180,000, 200,000, 220,000 | 100, 100, 100 | 95.0, 96.7, 97.6 |
| All changes, and B, on a host that withheld a sixth of the CPU time | 200,000 | 94, 92, 96 | 31, 15, 41 |

The fourth row used only 5.5 cores for 180,000, so I suspect that A shed proofs whenever two gateways shared a core for 250 ms.
With the [backlog](gateway-overload.md), three runs had 99.9% in time. The generator had counted a repeated proof twice, which gave up to 102%, and now counts it once.
It had two threads for each site in these runs. With three, on a host that withheld CPU time, two runs had only 79 and 99.3%.

## Overload

The [backlog](gateway-overload.md) has replaced all of these policies.

| Policy | Drops, from the lowest priority to renewals |
|---|---|
| A | After 8, 16, 24 and 100 ms in the socket |
| A with advice | Also makes admission tell robots to send less |
| B | After 100, 140, 180 and 250 ms, or behind 2,500 to 6,250 datagrams. Admission gets that delay. |
| **Final** | Only behind 2,500 to 6,250 datagrams |

A was ideal for light robots on one core, which never retry:

| Robots | 30,000 | 40,000 | 50,000 | 60,000 | 100,000 |
|---|--:|--:|--:|--:|--:|
| Renewals within 300 ms, % | 100 | 100 | 100 | 100 | 99.1 |
| Proofs in time, % | 100 | 99.3 | 97.0 | 88.5 | 13.5 |

With B, 92% of the renewals of 80,000 were in time, on the busy host. But full robots reversed the result. In `benchmarks/run gateway-overload`:

| Missing renewals, % | Half a core | A quarter | Degraded 4 s later, % |
|---|--:|--:|--:|
| No shedding | 10 | 47 | 7 |
| A | 57 | 89 | 67 |
| A with advice | 65 | 62 | 11 |
| B (the first run on the busy host) | 85, 36 | 83, 84 | 56, 10 |

I did not trace the cause. A robot without replies repeats its requests, tries its dead gateway and doubts its session, whereas a late reply avoids all that and lets admission measure the
queue. The benchmark also puts eight threads on one core, which adds their time slices to each delay.

So the final policy only replaces the kernel's random drops at a full socket. It counts the datagrams of the last 250 ms, which a thread in that benchmark cannot reach. Its figures should thus be
those of no shedding, which the manual gives, and of B for light robots. **It was not measured itself, and the targets of 80% useful work and recovery in 2 s are missed for full robots.**
The next step is a cheap authenticated reply to a shed sync that says when to return.

## Wrong guesses

- **Light robots can judge a policy for overload.** They cannot, because the robots' reaction is most of the load.
- **Shedding forwarded sets first** looked cheap. But a gateway that misses a robot's sets takes it for cut off, and pushes its proofs. So did removing the whole
  set from a renewal. Forwarded sets now go late, and a renewal keeps an empty set.
- **Grants of version 256 or later** were at first left out of the log as rare. In a site that has run for a day, nearly all have one.
- **A closed loop** below one sync a second for each robot makes every peer new and every robot cut off, and then measured 60 to 97 µs for any build.
- **Huge pages showed no gain locally,** where compilers shared the caches.
