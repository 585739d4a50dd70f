# The CPU cost of mailboxes

## Problem

One gateway must carry a site of 10,000 robots on two cores. The first mailboxes saturated their one thread at that size, and
half of its time was outside the kernel.

## Roofline

The bare UDP server takes 5.5 to 7.3 µs to receive and send one datagram, and about 28 µs for a download. The benchmark's 45,000 batches
and 5,000 renewals a second therefore need about 0.35 cores of kernel time. Tags cover about 220 bytes each way and were 3% of the profile.

## Each change

The host was busy with compilers, and rates varied more than any gain. The table gives the `perf` samples outside the kernel for every 100
inside it, in three alternating runs. Each row adds to those above it.

| Change | 12,000 robots with key proofs | 50,000 robots, renewals only |
|---|---|---|
| Sessions of about 650 bytes inside a hash table | 98, 99, 104 | 39, 43, 36 |
| Sessions in a slab, with small index tables | 98, 83, 91 | 37, 40, 37 |
| A mailbox holds encoded items in a retained buffer | 92, 74, 70 | 40, 44, 35 |
| One pass over a batch loads its recipients' mailboxes | 83, 77, 75 | 37, 37, 37 |

The last row's gain is within the noise. Most of the remaining time is cache misses on the recipients.

That did not suffice: on two cores of the busy host, one thread lost 5% of the renewals of 10,000 robots. Two threads had a p99 of 68 ms, so
two are now the default. At 1,400 robots they cost 0.36 cores instead of 0.30, replicas included. All threads share one lock on the
sessions, and two reached only 1.5 to 1.8 cores when overloaded.

## What failed

The slab introduced a crash. A session recorded its slot before its predecessor was removed, so the first delivery after a robot's key
rotation used a vacant slot. The promise check found it, and a unit test now covers it.

## The benchmark

`capacity` used to share 10,000 sessions among all robots of a site. With one each, it still reached 500,000 to 600,000 robots on seven
cores. The earlier figures were 400,000 to 600,000, on other machines.

## Wake-ups

On the reference workload the servers take about 910 µs for each renewal: 1.5 cores in twelve gateways, and 0.4 in the replicas. A profile with the
first change below put 21% of the gateways' time in their feeds, 21% in sending and receiving, 17% in switching to a woken UDP thread, and 35% in that
thread's user code, where no function exceeded 3%. I guessed that fewer wake-ups would halve the total.

| Change, two alternating runs each | Before, µs per renewal | After |
|---|---|---|
| A busy thread wakes at most once a millisecond | 901, 907 | 926, 876 |
| That, and only one thread waits for each deadline | 921, 916 | 910, 890 |

Only the largest site gained, by about 8%. The others' threads already woke less often than the limit. With 10,000 generated robots the first change gave
1.17 and 1.28 cores against 1.34 and 1.30. Both are in `experiments/gateway-wake-ups`. A longer interval would delay every renewal and first contact.

At 10,000 full robots, half of the time is in the kernel. SHA-256 has 5%, the deadline index 4%, and grants with their allocations about 10%.
So user code can gain a factor of two at most, and only fewer datagrams would restore the cost of renewals alone. With mimalloc, capacity with key proofs
stayed at 70,000 robots in three of three runs.

## 10,000 full robots

The simulator needs about six cores for them, and fell behind when it had only six. On an idle 32-core machine neither `be7880b` nor the build with the
new [choice of gateway](gateway-choice.md) degraded any robot, in three alternating runs. The surviving gateway used 1.14, 1.13 and 1.25 cores before, and
1.08, 1.00 and 1.15 after. That build preceded the last changes to the robots' timers.

## Not tried

Sharding the sessions between threads.
