# Fresher leases at 1,000 sites, and an attempt at faster distrust

## The packet budget

With 2,000 gateways, a budget of 20,000 packets a second made leases up to 100 ms old. It came from the slowest hosts of one run, and a
replica that sends four times as many still uses under one core. `benchmarks/run feeds --core-count 4` measures one replica with four cores of its own.
Each row adds one change, and covers three runs with five decisions that each change every site. The four builds ran side by side on a 32-core machine.

| Build | Lease age p99 (ms) | Cores | Every site attested (ms) | Key rotation (ms) |
|---|--:|--:|--:|--:|
| Before | 100 | 0.30 to 0.32 | 439 to 772 | 410 to 553 |
| 50,000 packets a second | 42 | 0.61 to 0.68 | 740 to over 1,000 | 456 to 554 |
| The socket has no write interest | 41 to 42 | 0.42 to 0.46 | 605 to over 1,000 | 464 to 512 |
| Signatures in parallel | 41 | 0.41 to 0.45 | 294 to 504 | 203 to 245 |

One of those 15 decisions missed 500 ms. On two shared cores they took 409 ms to 1 s.

- **50,000 and not 80,000.** 25 ms ticks would gain 15 ms more for 60% more packets. At 40 ms the sites also tick in groups, so no burst exceeds 200 packets.
- **Write interest.** Tokio registers it for every socket, and the kernel then wakes a network thread whenever a datagram has left.
- **Signatures.** 1,000 FN-DSA signatures take 262 ms, and the ticks now take half of the attester's thread, which doubled that. The attester decides up to 32
  attestations, signs them on a thread pool, and waits. So no signature can leave after a suspension or a receipt that should have prevented it, and
  R1, R2 and R11 need no new argument. A pool that runs beside the ticks would be faster, but would need one. Not built.

## Distrust in an incident

A revocation waited up to 250 ms for its block, because [each version costs a thin uplink 160 ms](site-versions.md). Delegated keys made that 60 ms.

| Option | Outcome |
|---|---|
| Commit without pacing, and attest every third height | An earlier prototype gave 240 ms. It changes R1, and a burst's last version needs a timer. |
| Send notices for pending revocations | Not built. It could beat consensus, but a rejected decision would slow its robots. |
| [Pace blocks at 90 ms](../experiments/short-version-interval/README.md) if the log's suite is delegated | No rule changes. Built, and undone. |

The burst's figures in virtual time, on seeds 1 to 3, at 250 and at 100 ms. The radio case is `tenth-of-radio` on a whole channel.

| Scenario | Distrust p99 (ms) | Acknowledgement p99 (ms) | Renewal p99 (ms) | Airtime (µs per robot-second) |
|---|---|---|---|---|
| `incident` | 367 to 375; 245 to 255 | 1,052 to 1,057; 902 to 905 | 81 to 86; 86 to 90 | 1,478 to 1,546; 1,517 to 1,585 |
| `thin-uplink` | 340 to 350; 197 to 222 | 1,012 to 1,024; 864 to 877 | 91 to 100; 95 to 104 | 948 to 977; 998 to 1,027 |
| Radio | 356 to 385; 216 to 241 | 1,016 to 1,028; 867 to 885 | 81 to 86; 84 to 92 | 1,094 to 1,155; 1,134 to 1,211 |

No robot slowed, and at 90 ms `incident` had 226 to 255 ms on ten further seeds. I took 3 to 5% of airtime for the whole cost, but had measured it on a
whole channel. On a tenth of it, `tenth-of-radio` needed 979 to 1,109 µs instead of 912 to 932 on three seeds, and one collapsed: 17% limited time and 1.5% without
a lease. The 22 headers of a renewal add a fourth frame, and notices no longer share frames. So the interval is 250 ms again, and **the target of 250 ms is missed** at about 370.

Robots pay for every version, so only notices that need no version can meet both targets. That leaves [notices for pending revocations](pending-notices.md), which were built later.

One part stayed: a thin uplink gets updates over 1 KiB as one [download](grant-downloads.md).
