# The fleet simulator

Every fleet figure comes from the simulator, so it must not flatter the product, must fit small machines, and must run
on many hosts without coordination.

## Contacts as a function of the seed

Two robots on different hosts must agree on when they meet. The options were compared by reasoning only.

| Option | Verdict |
|---|---|
| Positions on a floor plan | Every shard would move the whole site, and contact length would be an outcome instead of a setting. |
| Ten matchings that change in turn | A whole site would start its handshakes in the same millisecond. |
| Matchings within a zone | A small Zipf zone has fewer than ten robots, so the fleet would make too few checks. |
| Ring rounds, each meeting with its own start and length | Chosen: constant time per contact, and unsynchronized. |

In a small site, meetings of one pair overlap, which lowers the neighbour count and lengthens contacts. The rates are
solved for that, and a test holds both means within 5% from 20 to 10,000 robots. The price is realism: neighbours need
not be in the same zone, and a robot's neighbours are not each other's.

## Choices that make the figures stricter

- The simulator keeps its own renewal schedule and takes only the phase from the core, so a core that skips a renewal is
  charged for it. Early renewals are work, but not latency samples; they would dilute the missing ones.
- The clock is read again after verification, and a lapse counts from the lease's exact deadline.
- Infinity is the largest double. `null` fails a comparison in Python, and passes as 0 in JavaScript.
- Lag was first a percentile of checks. A late thread skips checks, so one second of lag gave one sample instead of ten.
  It is now a share of robot-time, per site.

Two choices are lenient, and are documented: a contact that ends untrusted within 500 ms gives no sample, and a robot also
checks when its core reports a change, so that contact-to-trust is not rounded up to 100 ms.

## Overload

With 4,000 robots and their cluster on a slow two-core host (`lan`, hash chains, one run each, on different hosts):

| Event loop | Missing renewals | Renewal p99 | Conservative |
|---|--:|--:|--:|
| All due timers, then all sockets, drained when behind | 13,782 | infinite | 75% |
| At most 2 ms of timers between socket reads | 0 | 713 ms | 0.04% |

Timers start exchanges and datagrams finish them, so a late thread must prefer datagrams. An earlier version did not
even drain its sockets (`journal/scale.md`). On `warehouse` that host still collapses at 4,000 robots.

## Overhead

With 2,000 robots on a slow host, the fleet used 0.91 cores, of which the robot cores were 0.43. In a profile the kernel
had 40% of the fleet's time, mostly in `sendto`, and no function of the simulator had more than 5%. Each change below
ran alternately with the default, up to three times on each of ten hosts, with 1,500 robots.

| Change | Fleet CPU | Decision |
|---|--:|---|
| Transparent huge pages for the heap | about -4% | Dropped. I had guessed that TLB misses dominate. |
| Waking every 2 ms instead of 0.5 ms | about -9% | A setting, `fleet.iteration_ms`. It raises contact-to-trust p50 on `lan` from 2.1 to 6.4 ms. |

The same work took 0.29 cores on the fastest host and 0.99 on the slowest. My first comparison put each variant on its own
host, and showed a threefold gain that did not exist.

Those runs also failed 7 times in 90 with "Address already in use". The hosts' ephemeral ports begin at 16,384, so an
outgoing connection took a gateway's port before it started. Local clusters now stay below that.

## A shard on one slow core

A million robots on 1,000 one-core hosts need a cheap shard. The aim was half the CPU time. **The result is 19% less.**

The site had 125 decisions a minute, so nearly every renewal was a full certificate. All 32 cores of the machine were busy,
which made it as slow as the slow hosts: 0.5 cores per 1,000 robots. Its speed changed by up to 25% between runs, so variants
ran at the same time, and pinned ones changed cores between rounds.

The profile of 10,000 robots was flat: kernel 33% (`sendto` 17, `recvfrom` 5, `epoll_wait` 3, the CPU meter's clock 3), ML-DSA
about 20%, `malloc` and `memmove` 8%, and no other function above 6%. AWS-LC already selects AVX2 assembly at run time, and
SHA-256 uses the SHA instructions.

| Change | Cores per 1,000 robots, without | With | Gain |
|---|---|---|--:|
| Receive offload, no wake-up for postponed timers, every 61st call timed instead of every 13th, and the next two rows | 0.491, 0.496 | 0.458, 0.477 | 5% |
| Prefetching the next robot | 0.409, 0.431, 0.452 | 0.411, 0.411, 0.416 | 4%, uncertain |
| Due frames sorted by direction and robot | 0.410, 0.423, 0.429 | 0.411, 0.411, 0.416 | 2%, uncertain |
| `iteration_ms` 5 instead of 2 (renewal p99 +10 ms) | 0.458, 0.477 | 0.437, 0.449 | 5% |
| `iteration_ms` 10 instead of 5 (+32 ms) | 0.440, 0.441 | 0.423, 0.458 | None |
| `GLIBC_TUNABLES` with `glibc.malloc.hugetlb=1` | 0.454, 0.469, 0.483 | 0.453, 0.470, 0.478 | None |
| The same with `top_pad=67108864` and `tcache_count=500` | 0.454, 0.469, 0.483 | 0.429, 0.444, 0.460 | 5% |
| **All code changes, `iteration_ms` 4 and the three tunables** | 0.537, 0.552, 0.566 | 0.429, 0.444, 0.460 | **19%** |
| Fat LTO with one code generation unit (not adopted: 5 minutes a build) | 0.476, 0.485, 0.500 | 0.465, 0.468, 0.482 | 3% |
| FN-DSA-512 (opt-in) | 0.411, 0.411, 0.416 | 0.333, 0.351, 0.360 | 16% |

I did not time the first row's own changes separately. In the profile, receiving fell from 5.1 to 3.4% and the meter's clock from 2.9
to 0.8%. Gateway CPU fell by 22% in the combined runs, probably from unsegmented replies and fewer wake-ups. The rows compare different
set-ups, so they do not add up.

I had expected 20% from prefetching, and much more from longer iterations. The busy machine was slow at everything, not only at
cache misses and wake-ups. `hugetlb=1` alone backed only 4 of 59 MB with huge pages, because a thread's heap grows in small steps.

Prefetching moves cache misses out of the timed calls, so it lowers `robot_cpu_us_per_s` by a few percent without changing the core.

A shard of the million-robot scenario derived the keys of its whole site, and woke for all 15,000 decisions. It now derives
a remote robot's key when it meets it. Set-up took 0.45, 0.45 and 0.44 s of CPU before, and 0.25, 0.24 and 0.23 s after, with 31 MiB.

| Not built | Estimated gain | Why not |
|---|--:|---|
| Peer datagrams within a shard bypass the kernel, or share a socket | 17% | Robots must use real sockets. |
| An own ML-DSA verifier with cached, expanded keys | 15% | Unreviewed code under every lease, and 140 KiB for each robot. FN-DSA gains as much. |

## Recovery when CPU is scarce

After a 3 s stall every robot needs a certificate within one poll interval of 300 ms. A thread with 1,000 robots needs about
0.35 s of CPU for that, so recovery is bound by CPU, not by the retry schedule or the radio. The gateway bytes showed about one
download for each robot. With a whole core for the shard and its gateway, recovery took 720 ms before the changes above and 540 ms after
(one run each).

The last 5% of robots took as long as the rest. They had lost a fragment, and the timer that requests it waited behind all
overdue checks. These runs shared one core among 1,000 robots, their gateway and a busy loop that took half of it:

| Event loop | Recovery, ms |
|---|---|
| Before the changes above | 970, 1,170, 6,750, 6,810 |
| After them, all timers in one queue | 1,030, 1,170, 3,450, 3,630 |
| Renewal timers first for 2 ms, then the others (an earlier series) | 920, 1,220, 1,310 |
| At most 16 renewal timers in an iteration, and the others only if none is left | 730, 1,070, 1,180, 1,340 |
| **The same with 48** | 760, 840, 850, 1,190 |

Gateways ran under `SCHED_BATCH` except in the first and third rows. Without it, the fourth row was 660, 1,140, 1,160 and 1,620 ms.

The third row started 200 downloads at once. An iteration then took 80 ms, so nearly every request timed out and sent a probe.
The price of the chosen loop is that checks and contacts run later in an overload: the lag p99 was 0.3 to 1.2 s instead of 0.4 to
0.8 s. The robot's retry schedule is unchanged, because polling sooner cannot help a host that is out of CPU.
