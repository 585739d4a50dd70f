# Network emulation

## Problem

A renewal storm is an effect of shared airtime: retries queue behind each other at an access point.
Loopback has no such queue, so on it every retry policy looks good. The emulation also has to run
without root, and must not become the bottleneck for a million robots.

## Options

Only the chosen design was built. The numbers for the others are estimates.

| Option | Outcome |
|---|---|
| `tc netem` in network namespaces | Needs privileges. It has no half-duplex queue that both directions share, and no per-robot roaming. |
| A UDP relay per access point | Doubles the system calls per datagram, and gateways would see the relay's address, which defeats the test of cookies and per-source limits. |
| A sans-IO model that each fleet thread calls at the robot's socket | Chosen. An access point belongs to one thread, so it needs no lock. Datagrams still cross real sockets. |

TCP links use loopback proxies, because the servers are separate processes and run unmodified.

## Readings of the `warehouse` description

Where the description leaves room, the model takes the side that is harder for the product.

- **Delay is independent per frame.** Keeping frames in order would need a running maximum, which raises
  the median above 3 ms. Independent delays keep the stated distribution (log-normal, sigma 0.77), and
  the eleven fragments of a certificate arrive out of order, so gap detection must tolerate that.
- **A roaming gap drops frames** instead of buffering them. That adds 0.25% of loss, in bursts.
- **A lost frame uses its airtime.**
- **Locations are on a line,** 10 ms plus 10 ms per step, with the largest site and the operator at one
  end. Their fifth-nearest replica is 50 ms away, or 70 ms with the two nearest faulty.
- **A partition holds bytes and closes nothing.** Resetting connections would tell both ends at once
  what a real partition leaves them to find out by timeout.

One simplification favours the product: the proxies have no retransmission backoff, so data flows the
moment a partition heals. Recovery from a partition therefore has to be measured on separate machines.

## Against a kernel rate limit

`testing/agents/run rate-limit` ran 100 real agents without pair keys through one `tbf` queue, once for each row.
Each cell has the steady phase and then the incident.

| Build, Mbit/s | Channel use, kernel | Emulator | Degraded %, kernel | Emulator |
|---|--:|--:|--:|--:|
| 4a2836b, 12 | 12.0, 9.6 | 12.1, 9.9 | 88, 58 | 97, 70 |
| 656e2ce, 6 | 6.0, 6.0 | 5.9, 6.0 | 100, 100 | 100, 98 |
| 656e2ce, 12 | 9.9, 7.0 | 8.7, 7.9 | 53, **0** | 44, **37** |
| 656e2ce, 24 | 5.6, 8.1 | 6.5, 8.6 | 0, 0 | 0, 0 |

The incident at 12 Mbit/s disagreed in two runs of two, with the emulator harder on the product. The cause is not known.

The first run at 24 Mbit/s used 11.4 Mbit/s against the emulator's 6.2. Its contacts began gradually after the boot,
as in the first two rows, while simulated robots boot among their neighbours. Making the workloads equal removed the
difference, so the boot still affects a fleet's traffic 10 s later.

### With syncs

`benchmarks/run real-agents` runs 200 agents, and fails if frames or bytes differ by more than 10%. The agents [repeat the simulator's workload](bugs/agent-comparison-used-different-contacts.md).
Each row is one run of seed 1, on five cores of a busy machine.

| Mbit/s | Frames a robot-second, kernel | Emulator | Bytes, kernel | Emulator |
|--:|--:|--:|--:|--:|
| 50, the default of both | 8.19, 8.38 | 7.88, 8.13 | 2,426, 2,451 | 2,355, 2,434 |
| 25 | **9.04**, 8.33 | 8.11, 8.09 | **3,462**, 2,618 | 2,925, 2,477 |
| 25 | 8.94, 8.73 | 8.14, 8.06 | **3,380**, 2,705 | 3,005, 2,464 |

With 40 agents at 50 Mbit/s on seeds 1 to 4, the agents sent 1% fewer to 6% more frames, and 5% fewer to 6% more bytes.
The comparison also found [lookups that only real agents sent](cheaper-proofs.md).

**The two disagree while a first boot's key exchanges fill the channel.** At 25 Mbit/s those last into the steady phase, and the simulator is too optimistic. An earlier run
had passed there, with contacts of its own. At 12 Mbit/s the frame rates were 16 and 8. I confirmed neither of two possible causes. A new agent downloads the grant table and the zone
names, where a simulated robot starts as after a clean shutdown. And `tbf` is one queue for both directions, where the emulator has one for each station.
