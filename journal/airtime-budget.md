# One airtime budget for a robot

## Problem

One step away from `warehouse`, peer traffic filled the radio and kept it full: `dense` was 48 to 99% degraded. All runs
below are the field scenarios in virtual time. Cells are degraded time in percent, steady and burst, from one run of seed
1 unless they list more. A steady target of 0.01% allows about ten failed checks, so values near it differ by chance.

## Roofline

A certificate is 13 frames and 13.7 kB. In the 2 s after a new site version, a *wave*, every robot downloads one. A robot
with ten neighbours has 2.5 new contacts and 2.9 refreshes a second, which are 16 frames with 2.3 kB. By arithmetic:

| Scenario | Available, µs per robot-second | Certificates | Direct key proofs and exchanges | Channel use in a wave |
|---|--:|--:|--:|--:|
| `dense` | 4,000 | 1,750 | 2,000 | 94% |
| `dense`, 400 robots, FN-DSA-512 | 2,500 | 660 | 2,000 | 106% |
| `slow-radio` | 16,700 | 9,800 | 4,650 | 87% |
| `crowded` | 16,700 | 1,750 | 8,000 | 58% |
| `cold-keys` | 16,700 | 5,200 | 9,700 | 89% |
| `roaming`, `lossy-radio`, `zone-closure` | 16,700 | 1,750 | 2,000 | 22% |
| `stall`, in the 0.9 s before its window | 7,700 | 5,600 | 2,000 | 99% |

No waste fits. In `dense`, one spurious retransmission by each robot adds 110 ms to the queue, and a new contact passes
that queue six times. R9 leaves no cheaper direct exchange: a proof counts from its nonce, so three datagrams in 2.5 s
are the minimum. Only the relay's batches save frames.

## Steps

Each row adds to those above. A row with several changes was measured only as a whole.

| Change | Scenario | Before | After |
|---|---|--:|--:|
| Early work, with 45 ms timeouts and almost no backoff | `roaming` | 3.1, 2.1 (real time) | 0.73, 0.49 |
| | `crowded` | 24, 57 (real time) | 70, 75 |
| Timeouts allow for the expected queue; only a silent link is probed fast | `crowded` | 70, 75 | 0, 0.05 |
| | `cold-keys` | 84 | 0.05 |
| | `dense`, direct | 54, 76 | 9.6, 63 |
| | `lossy-radio` | 0, 0.03 | 0.51, 0.46 |
| The follower waits longer; short timeouts under measured loss | `dense`, direct | 9.6, 63 | 0.004, 2.5 |
| | `lossy-radio` | 0.51, 0.46 | 0, 0.24 |
| The same, with downloads spread after an outage | `stall` | 67 | 41 |
| Gateways send no hints in an incident | `stall` | 41 | 0 |
| | `lossy-radio` | 0, 0.24 | 0, 0.009 |
| No short proofs above recent removals; less early work in a crowd | `crowded` | 0.001, 0.07 | 0, 0 |
| Revoked robots are not polled; one retransmission a second behind a queue | `dense`, relay | 0.006, 12 | 0.003, 0.005 |
| No early work and no relay on a slow radio | `slow-radio` | 0.13, 0.07 | 0.006, 0.02 |
| A probe before each download | `slow-radio`, steady, three seeds | 0.015, 0.038, 0.011 | 0, 0.001, 0.001 |
| | Its burst p99, ms | 202, 247, 219 | 248, 332, 311 |
| Fragment repair after 25 ms, whatever the queue | The same p99 | 248, 332, 311 | 239, 289, 242 |
| Backoff and a round trip for each contact; no duplicate replies in an overload | `cold-keys`, seeds 2 and 3 | 45, 35 | 0.15, 0.04 |
| 20 ms probes in a gap, and 45 ms timeouts after one | `roaming`, seed 2 | 0.94, 0.47 | 0.79, 0.49 |
| A probe before each download on any congested radio | `dense`, direct, 500 robots | Often collapsed | 3 of 14 runs collapsed |
| Backups wait for both round trips; timeouts up to 310 ms behind a queue | The worse window of those three seeds | 17, 20, 1.9 | 4.6, 0.015, 0.06 |
| Paced requests take the direct path | `overload`, useful airtime | 62% | 71% |
| Pacing aims at a 35 ms queue, with the later changes above | The same | 71% | 87% |

The last four rows also used seeds from 4 to 26 and 102, because seeds 1 to 3 rarely showed the collapse.

In real time, `stall` with seed 2 was 1.3, 0.89 and 0.15% degraded with downloads spread over 380, 500 and 620 ms. The spread is 650 ms.

## Wrong guesses

- **Spare airtime permits fast retransmission.** A wave builds its queue before the first delayed reply arrives. Challenges
  rose eightfold within 250 ms. Only the robot in a gap needs to poll, and one stream of probes is enough.
- **A robot can protect its own access point.** In `cold-keys`, one of ten access points stayed full for the whole run. Its robots were
  paced, but the others saw no queue in their median and kept retransmitting key exchanges into it.
- **Early work between waves builds margin for them.** Resuming it after 1 s made `slow-radio` 1.3% instead of 0.045%.
- **Two simultaneous challenges are faster,** with four queues instead of six. Their 3% of airtime made `slow-radio` worse: 0.045 and 0.072% against 0.024 and 0.022%.
- **Shorter timeouts help on a slow radio.** A limit of 125 ms gave 0.24%, and 190 ms gave 0.033%.
- **Hints can warn an overloaded fleet of a wave.** Conservative time fell only from 4.3 to 3.0%, and with 400 robots the hints
  took a quarter of the channel. Removed.
- **The first reply starts a download.** For quorum time it is "pending", so every starting robot measured a slow radio and
  did no early work. The rate now comes from the first nine of eleven fragments.

## Direct or relay

| Airtime, µs per robot-second | Direct | Relay |
|---|--:|--:|
| `crowded`, steady | 9,446 (with early work) | 5,534 |
| `dense`, steady | 2,767 | 2,358 |
| `slow-radio`, steady | 7,849 | 8,189 |

Direct `dense` met its targets in some runs and was 28 to 39% degraded in others. The relay loads the gateway, delays first trust, and
saves nothing where bytes dominate or requests are paced. So the default is direct, and the relay takes over for many contacts on a congested fast radio, or
when a peer does not answer. Batching with ten contacts too collapsed `dense` in 1 of 6 runs instead of 3, but in 5 instead of 3 with a withholding gateway.

## Not solved

- At twice the capacity of `overload`, one wave alone needs over 80% of what remains, and some leases lapse during it.
- 400 robots with FN-DSA-512 exceed the direct roofline. [Batching](renewal-phases.md#small-certificates) carries them on some seeds only.
- `dense` has almost no headroom, so several seconds of new site versions can still overload one access point.
- The key exchange responder keeps state. A stateless one needs new messages, and released agents would need the old exchange beside it.
  Separate limits for each source and reply kind withstand 100 forged requests a second, but not any rate.
