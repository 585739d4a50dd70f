# A cell's clocks

## Problem

A cell must keep working for a week without outside time, and through its return. Replicas stop attesting about 110 ms from their peers (R7), which is
3 hours at ±10 ppm. A robot whose clock is ahead of the replicas' loses its lease early.

The plan was `local orphan`, `maxslewrate 100` and `makestep 1 3`, with gateways and robots following the replica hosts. The manual of chrony 4.3 gave
three reasons for doubt:

- The local reference starts only when the root distance reaches 1 s. It grows by about 1 ppm, whatever the clock really does.
- `makestep` counts updates since chronyd started. A host that reboots during the 17 hours of a correction steps away from its peers.
- A server gives its best estimate of true time, not its slewing clock. Robots may step, so they would be 6 s from the replicas.

## Method

`testing/system/test_cell_clocks.py` runs unmodified chronyd processes with the generated files, on virtual time. A preloaded library replaces `select`, the
clocks and `adjtimex`, and the processes lack `CAP_SYS_TIME`. There are four replica hosts, a gateway, a robot and three outside servers. Oscillators are
up to 50 ppm off, and change by up to 10 ppm when the cut starts. Packets take 0.1 to 0.3 ms on site, and 10 to 30 ms outside. A week takes about 30 s.
The test imitates the order of the systemd units, and models no packet loss and no lying host.

## Options

Each row adds to the one above. The figures are the largest over a week's cut and the return, on seed 1.

| Configuration | Between replica hosts | Gateway or robot |
|---|--:|--:|
| The plan | 5,436 ms in the cut | 2,591 ms |
| `distance 0.1`, polls every 64 s | 14 ms in the first day | |
| `distance 0`, and 8 samples of each peer | 9 ms, but 4,879 ms after a reboot during the correction | 5,965 ms from the return on |
| A second chronyd that serves the system clock, and steps only in a boot script | 11 ms | 1,557 ms |
| **`clockprecision 0.03` on gateways and robots** | 10 ms | 28 ms |

With `distance 0.1`, the hosts selected each other even with outside time, and the leader took over only 13 hours after the cut. With `distance 0`, peers are always orphans, and are used only when no outside source is left. The cost is that a host that alone
loses outside time follows only peers with lower addresses.

Hosts that slew independently differ by more than a LAN's round trip, so without `clockprecision` their followers find no majority. `smoothtime` was rejected
by reading: it smooths only the served time, and the manual warns against several such servers.

On ten fresh seeds, each with the week and one boot of the whole cell during a cut, the hosts differed by at most 28 ms, during a cut. Gateways and robots
were within 29 ms.

## The checker

With all replicas 6 s ahead, the checker reported 102 false violations, because it took expiries for true time. It now converts each expiry's issue time.

The timescale comes from the scenario: a lasting fault of all replicas, forward or within 500 ppm. An estimate from the attestations was rejected, because
replicas that all postdate would define their own excuse. A backward step gives a reading two true times, so it is still checked against true time.

Every wrong history of the checker's tests now runs on three more timescales, and must break the same promises. Without such a fault the conversion is
the identity, so the deterministic simulation and its mutants are checked as before. In `scenarios/chaos/cell-timescale.toml` with 100 robots, the
mutant `no-receipt-delay` has 20 violations and the product none. Renewal latency uses the converted time too: it had ignored
the age of a lease from a cell that was ahead.
