# Margins for roaming gaps

All runs are in virtual time, with seeds 1 to 8. Figures are means in percent. Any change redraws the gaps, so mean
degraded time varies by about 0.03 in `roaming`, and by a factor of three in `early-contacts`.

## Leases

`roaming` missed its steady conservative limit of 0.005% in real time. A trace of the lapses in virtual time showed one
pattern: the halfway probe found a new certificate, the robot declined the download, and a gap covered the next renewal.
Nearly always it was the robot's first site change, and it had not yet observed a gap.

| Early download, 480 robots | Steady conservative | Runs with a lapse |
|---|--:|--:|
| After a site change without a queue or an observed gap, and never after a late probe | 0.0016 | 5 |
| A late probe is ignored after an observed gap; the first gap ends a suspension | 0.0019 | 7 |
| **A late probe is ignored after an observed gap; 4 s of early work without a queue suffice** | 0 | 0 |

The chosen row costs 0.6% more airtime. Jitter and passing queues were the wrong guess, which the second row tested.

## Key proofs

What remains of `roaming`'s degraded time, 0.70 to 0.74% against the model's 0.60%, is almost entirely contacts that begin
during a gap. No margin helps those.

In `early-contacts`, trust ends when the gaps of two neighbours follow each other. Approaching robots count towards the
20 contacts beyond which the margin shrinks, so it was about 1.5 s instead of 2 s.

| Margin, 300 robots | Degraded, steady | Burst | Steady airtime, µs per robot-second |
|---|--:|--:|--:|
| Shared by all contacts | 0.006 | 0.013 | 9,336 |
| The same, with the chosen early download | 0.014 | 0.023 | 9,346 |
| 2 s for all contacts | 0.015 | 0.049 | 12,301 |
| **2 s for near robots, about 1.2 s for approaching ones** | 0.009 | 0.011 | 9,842 |

With 2 s for all, queues suspend the early work, which loses more than the margin gains.
The last row adds to the second, and its gain is within the noise. Seven of its 16 windows still exceed the target of 0.01%.
Letting the follower start 400 ms after the leader, instead of at half the margin, gained nothing: 0.007 and 0.016.

## A loss burst after a gap

At cc3a4e16, `roaming` missed both steady limits with seed 1: 0.88% degraded against 0.8%, and 0.034% without a lease against 0.005%. A trace of every datagram showed two robots.

| Robot | What it lost | Effect |
|---|---|---|
| One that had just booted | 18 requests in a row, over 8.9 s | No first lease until 3.6 s into the window, and its neighbours distrusted it |
| One with a lease | About 40 frames in a row, over 2.5 s, which exceeds any gap | 0.44 s without a lease |

A robot sends about two requests a second once a silence outlasts a gap. The emulator counts a loss burst in frames, so the likely cause is that this backoff stretches a burst over seconds.
Half of all seeds had such a starting robot, so it now [retries for longer](admission.md#four-faults-that-fresh-seeds-showed).
