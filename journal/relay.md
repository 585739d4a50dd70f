# Relayed key proofs

## Problem

Direct key proofs need three datagrams over two hops for each pair, and cannot work behind NAT or client isolation. Arithmetic predicted 7 instead
of 16 frames per robot-second through a gateway with 10 neighbours, and 12 instead of 64 with 40.

All figures are from single runs in virtual time, with one to four access points, on seed 1 or on seeds 1 to 3.

## Design

Gateways forward the unchanged peer datagrams in batches, and only robots retransmit. Acknowledgements on each hop were planned, but would have added
a frame to each batch. Gateway-supplied proofs for every new contact and chain values in batches were not built.

| Step, with 10 neighbours and no early work | All frames per robot-second | Airtime, µs |
|---|--:|--:|
| No neighbours | 4.0 | 835 |
| Direct | 20.9 | 2,726 |
| Relay, only new contacts wait (10 ms) | 20.1 | 2,743 |
| Renewals wait 200 ms | 18.3 | 2,569 |
| A leaving batch takes the renewals that are nearly due | 14.9 | 2,217 |

With 40 neighbours, 69 frames became 30. The prediction failed because most datagrams belong to new contacts, which cannot wait. Relaying adds
15% of bytes for robot IDs and earlier renewals, so at 6 Mbit/s it gains nothing.

## Comparison

Airtime in µs per robot-second, steady and in the burst, before the changes in the next section:

| Scenario | Direct | Always relay |
|---|--:|--:|
| `dense` | 2,699; 3,105 | 2,361; collapsed |
| `crowded` | 9,122; 10,060 | 4,300; 7,829 |
| `slow-radio` | 7,576; 10,405 | 7,665; 10,853 |
| `lossy-radio` | 5,586; 9,889 | 5,444; 10,363 |
| `roaming` | 4,221; 7,414 (0.78% degraded) | 2,972; 7,521 (1.2% degraded) |
| `cold-keys` | 10,448 | 10,552 |
| `stall` | 3,850; 3,726 | 2,422; 3,349 |

The gain shrinks in a burst, because no gateway relays for the revoked robots, which are 30% of the neighbours.

## What failed

| Attempt | Result | Remedy |
|---|---|---|
| Queue samples only from renewals | Always relaying, `dense` was 51 to 59% degraded in the burst. | Gateways echo a timestamp: 0.000%. |
| Batch everything as soon as the radio is congested | With a withholding gateway, 0.19, 2.1 and 11% degraded | Do not count a failover as radio loss, and send only renewals at first: 0.69, 0.067 and 0.037%. |
| Four trials, none behind a queue | 0.010, 0.007 and 0.081% | |
| Nine trials | 0.017 to 0.030%, and one run without any fault was 6.5% degraded | Reverted |
| Batch only with 20 or more contacts | 0.000, 0.000 and 0.007% | The default |
| One reply limit and exchange state for all gateways | By reading: one gateway could block key exchanges on every path. | State for each path |

## Choice

The default is direct, with the relay for peers that do not answer and for robots with many contacts on a congested radio. An idle site then puts
almost no relay load on its gateways. With 100 robots per access point and 40 neighbours it takes 5,080 µs instead of 8,100.

The price is at 400 robots per access point with `fn-dsa-512`. Batching at once kept the steady window at 0.004 and 0.029% degraded, where the default has 35
and 25%. Both fail in the burst. An isolated `dense` site also misses the targets, with about 0.1 to 0.5%, and can collapse for seconds if isolation begins suddenly.
