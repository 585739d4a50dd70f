# Suspending only faulty replicas

## Problem

[Budgets](feed-budgets.md) compared each feed's bytes with the third busiest feed's, in windows of arrival time. Any backlog breaks that
comparison. [Seven special cases](feed-states.md#budgets) still left three ways to suspend a correct replica for 30 s: a pause of the gateway,
a replay of about 900 versions, and a large update that arrives a second early.

## Options

Both designs suspend at once for a message that no correct replica sends. That catches the fault injector's floods, which repeat versions,
corrupt signatures or drop the chain. They differ on a flood of valid messages. `testing/links/run BINARY flood` produces one with two
replicas whose chains last 50 ms, over the kernel's TCP behind 2 Mbit/s, for 200 robots and 40 s.

| Design | Traffic against seven correct replicas | Renewal p99 (ms) | Slowdowns |
|---|---|---|---|
| Comparison with the third busiest | 0.80 | 240 | 0 |
| Stop reading the feed, until 400 ms without a quorum | 1.72, 2.13, 2.26 | 1,036 to 1,163 | 0, 1, 0 |
| The same with 2 s (`experiments/read-throttling`) | 2.22, 2.24, 2.42 | 1,901 to infinite | 0, 220, 36 |
| Credit what a correct replica sends, and close beyond that (chosen) | 0.95, 0.94 | 205, 664 | 0, 0 |

I built throttling first, because it cannot suspend anyone. Its unit tests and 1,500 simulation seeds passed; neither has a receive window.
I had estimated one buffer of 128 kB for each feed. Four such buffers alone fill the link for two seconds, and the gateway then needs the
throttled feeds again. I did not measure how far the kernel grew them. Credit-based flow control would bound the buffers, but replicas of
version 0.2 would not follow it.

The chosen design credits each version, tick and request when it occurs, and lets a lagging feed spend the credit later. It reads no other
feed's traffic. Its cost is a slower reaction to a valid flood, whose first suspensions last 0.5, 2 and 8 s.

With 30 robots and one run each, the ratio was 1.38 for `flood_messages`, 0.86 for `replay_messages`, 0.84 for `sign_future_expiry`,
0.76 for `malform_messages` and 0.75 for `invalid_signatures`. It counts the bytes that the link's queue dropped too.

## Mistakes

- A first limit on the size of a free clock reading was 9 bytes below an ML-DSA-65 signature.
- A second model found that two faulty replicas could confirm a later version first, so that an earlier one was never credited. It also
  showed that I had let volume alone suspend a feed beside five connected but silent ones. Volume again needs five fresh feeds.
- On separate hosts, that model saw 56 suspensions of correct replicas that 7,000 simulation seeds had missed. A new site's first update has version 0,
  which counted as a repetition. And chain values used up the credit for a large update before it was charged, so updates now have their own account.
  The simulation's updates are too small for that. The link checks now count such suspensions too.
- The first flood test measured nothing, because correct replicas obey a standby. It now drops their datagrams.

## What remains

- A correct replica is still closed for 500 ms if it replays versions from before the gateway's start, or delivers over 256 KiB of old chain
  values. The new connection discards that backlog. A replay that goes on earns 2 and 8 s.
- A replica whose `chain_duration_ms` differs from the others' can be suspended, as before.
- A faulty replica can save up the versions that it does not send, and spend them at once, as a lagging correct one does.
- Without chains no attestation states the interval, so there is no budget.

## Versions from before the gateway's start

This case suspended a correct replica, with real processes at `566c93d`. With 1,200 decisions a minute, replica 6 is paused from second 2 to 30,
and a gateway restarts at second 25. That gateway suspended the resumed replica once, for 500 ms. Killing the replica instead caused no suspension.

Crediting such versions would let a Byzantine replica fill the uplink after each gateway start. [Filters](feed-filters.md) later removed that backlog.
