# Gateway input and output

## Problem

A gateway core should reach 70% of a bare UDP server, and seven cores should serve 20 times the robots
of etcd. A renewal is one datagram when the site is unchanged and about 13 when it changed, so system
calls were the expected cost.

## Design

UDP threads hold a read lock on the catalog for one batch and make no system call under it. Another
thread verifies signatures and takes the write lock only to publish the result. Fragments are written
back to back at 1,200 B, and `UDP_SEGMENT` is a socket option, so offload needs no control message.

The starting design called for pre-encoded replies. A reply depends on the attestations and headers
that the robot holds, so it is assembled for each request instead. `perf` on a saturated gateway put
87% (changing) and 83% (unchanged) of the cycles in the kernel, and 1.3% in `memmove`. Pre-encoding
could gain almost nothing and was not built. The largest user-space item is the look-up in the source
table, at 4.8% with 50,000 sources.

## Each change by itself

`qlease-bench throughput`, 32-core EPYC, three rounds of 1 s, in thousands of renewals a second. The
host was noisy: the bare server alone ranged from 133 to 186. It ran directly after each gateway run,
always with batching and offload, so the ratio is the steadier figure.

| Site | Batch | Offload | Threads | Gateway | Ratio to the bare server |
|---|--:|---|--:|---|---|
| unchanged | 1 | no effect | 1 | 67, 106, 66 | 0.44, 0.57, 0.50 |
| unchanged | 32 | no effect | 1 | 169, 130, 98 | 0.92, 0.81, 0.69 |
| unchanged | 32 | no effect | 4 | 368, 383, 380 | 0.73, 0.76, 0.76 |
| changing | 1 | off | 1 | 10.0, 12.8, 10.2 | 0.29, 0.33, 0.34 |
| changing | 32 | off | 1 | 17.5, 16.9, 15.1 | 0.43, 0.39, 0.44 |
| changing | 1 | on | 1 | 31.3, 20.3, 23.2 | 0.84, 0.75, 0.78 |
| changing | 32 | on | 1 | 36.9, 40.1, 28.4 | 0.95, 0.95, 0.93 |
| changing | 32 | on | 4 | 111, 104, 81 | 0.91, 0.83, 0.70 |

By median ratio, batching alone gains 1.6 times (unchanged) and 1.3 times (changing), and offload alone
2.4 times. Batching gained more than the 15% expected from a bare server, because a batch also shares
one `poll`, one lock and one clock reading. Four threads gain 2.9 times, and the bare server scales about
as badly (3.1 times). One thread stays the default: a site of 10,000 robots needs 5,000 renewals a second.

One run, at 0.69, is below the target. Six runs of 2 s on earlier commits gave 0.80 to 0.93.

## Capacity against etcd

| Workload | Robots on seven cores | Times etcd's median |
|---|---|--:|
| etcd 3.4.23 | under 20,000; 28,000; 24,000 | 1 |
| unchanged | 1.0, 1.4, 1.2 million | 50 |
| one download in three | 600,000 in all three runs | 25 |
| changing | 400,000; 400,000; 350,000 | 17 |

The changing case misses. Its roofline is seven times the bare server's 30,000 replies a second for each
of several busy cores, or 420,000 robots. Only fewer datagrams would help, as with FN-DSA-512; capacity
with that suite was not measured.

The reference workload's share of downloads is an estimate: a site with fleet share s changes within 2 s
with probability 1 - exp(-1.67 s), which averages 32% over the six sites.

Wrong guess: connecting every etcd client to the leader would avoid forwarding and give several
hundred thousand robots. At 50,000 it completed only 39% of the keep-alives in time. Smaller fleets were
not tried in that mode. One connection for each robot was not possible, because the file descriptor
limit was 20,000.

In one unchanged run, 1.2 million robots failed with 1.9 datagrams for each renewal. Generated robots do
not learn new attestations, so a new chain or a lagging signer makes them download at every renewal. Which
of the two happened was not recorded.

## Floods

A source's token bucket is charged for reply datagrams, not requests, because a request of 50 B can
ask for 13 kB. A source over its limit costs one decode, one SipHash and one look-up, and gets no reply.
With 200 robots flooding, the others' p99 went from 53.0 ms to at most 53.2 ms in three runs.

| Bucket key | Drawback | Decision |
|---|---|---|
| Robot ID | Requests are unauthenticated, so anybody could drain a victim's bucket. | rejected |
| IP address | Throttles robots behind one NAT, and simulated fleets. | default, except on loopback |
| Address and port | A robot can use many ports. | `udp.rate_limit_per_ip = false` |

Address and port was the first default, for the simulator's convenience. Robots must reach each other directly, so a
real fleet rarely shares an address.

Replicas can flood too: a false chain extension of 40 B costs up to 4,096 hashes. Counting messages would
not bound that, so each feed is charged its measured processing time and gets at most 10% of a core. This
came from reading the code, and its gain was not measured.
