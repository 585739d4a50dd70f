# An epoch change without a source

## Problem

No lease advances between an epoch's end and the gateway's first certificate of the next. The change has 37 kB, which for two gateways
is 300 ms of 2 Mbit/s, and its burst overflowed short router queues. To save bytes only one replica sent it, so
[that one could withhold it](bugs/withheld-epoch-change-delays-leases.md) for 1 s. A shorter timeout was
[undone](bugs/quiet-thin-uplink-counts-as-fast.md), because an idle thin uplink looks like a fast one.

Of those bytes, 9 kB are identity keys that do not change, and 15 kB are keys that the log has held since the previous rotation.
Only the closings are new.

## Options

| Option | Outcome |
|---|---|
| Omit the identity keys | Not built. 28 kB, and still one source. |
| Pull byte ranges of the change | Not built. A false range shows only at the end, so each liar costs a whole transfer. |
| Pull keys and closings by hash after the announcement | Not built. A short queue allows two parts at a time, so six round trips. |
| Each replica sends its own next key | Not built. One liar spoils the bundle's hash. |
| **Prefetch the keys that three replicas name, and push each replica's own closing** | 2.7 kB on each feed, sent while the replicas still exchange the same closings |

A closing comes with the outline of its bundle. So a replacement, or a liar that registers another key just before the rotation, costs one round
trip for the missing keys. A gateway that was not connected requests whole changes, one at a time.

That removed the standing source, the window of 72 changes and the deferral of an epoch's first attestations. No replica may now send a
frame over 8 KiB unasked.

## Results

`test_rotations_with_two_byzantine_replicas_slow_no_robot`: two gateways behind 2 Mbit/s with a 50 ms queue, a 70 ms round trip and 0.5% loss,
and four rotations. The two Byzantine replicas now also withhold closings, keys and changes. In one run no robot slowed, the renewal p99 was 215 ms, and
the slowest renewal took 381 ms. Earlier runs had 663 to 1,266 ms, but with ML-DSA attestations, so that difference includes the
[delegated keys](delegated-keys.md).

## Cost

Each gateway downloads 15 kB at its start and after each rotation, whether or not another rotation follows. A gateway that missed the closings at first requested the whole change,
which two silent replicas delayed by 2 s. It now asks all replicas for their own closings, which takes the same bytes and no source. Only if replicas have restarted since, or it has
missed two changes, does it need a source, and then 400 ms later in the first case.
