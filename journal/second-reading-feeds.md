# Second reading of the header overlap and the feed states

A model that had not written this code read the replica's `attester` and the gateway's `subscriber`, except `state` and `transport`, against
R1, R2, R11 and the limit on a faulty replica's share of the uplink. It ran nothing for the first three rows.

| Question | Result |
|---|---|
| Can an old header get a value after its receipt delay starts? | No. Values leave only through `attest_sites`, each restarts the delay of its own and all later heights, and the chains are dropped before the delay is queued. |
| Can two replicas lengthen an overlap, or a chain outlive its epoch? | No. The bound omits the two slowest peers and is at most 500 ms. A suspension discards every chain. |
| Can a replica exceed its budget? | **Yes, by reading.** The version after which updates are exempt started at zero on each connection, so a replica could reconnect and replay 512 updates free of charge. This was reported to the author. |
| Can forged feed messages have a lasting effect? | **Yes,** through the reader's own notices for uncertified updates. [Fixed, with a test](mailboxes.md#notices). |

One test was deleted with its mechanism: that of a false copy of an epoch change from before the gateway's bundle.
