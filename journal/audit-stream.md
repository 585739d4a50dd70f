# The audit stream

## Problem

A log collector needs one event for each robot, a position to resume from, and the requests that were refused. `/events` has one event for a decision of up to 500 robots, and no refusals.

## Where refusals are kept

Anybody who can connect can cause a refusal, with a new key each time.

| Option | Assessment |
|---|---|
| In the replicated log | Durable and verifiable. But a stranger could make all replicas order and sync blocks, and a Byzantine leader could invent them. |
| In a ring file on each replica | Survives a restart, but gives strangers a way to cause disk writes beside the votes. |
| **In each replica's memory, and its own log** | Chosen. A flood costs 4,096 records and two log lines a second. Refusals that no collector has read are lost when all replicas that had them restart, except for those log lines. |

Equal requests within a second are one record with a count. Strangers have their own limit, so their flood cannot hide that a removed operator tried a revocation.

A client may have asked one replica only, so one replica's record is reported. `is_confirmed` says whether f + 1 have it. A collector that required this would miss
exactly the caller who avoids a quorum.

## The cursor

The cursor has, for each cell, the cluster, the sequence, the index within the decision and the next second of refusals. It is in every event, so a collector that stores events can
resume from its own last one, in the middle of a decision and on another machine. Replicas share no order of refusals, so that part is a time, and the refusals of one second can repeat.

A collector that falls behind a pruning gets a `gap` event and continues. Ending the stream would have lost the later events too. One whose key is removed exits with 3.
