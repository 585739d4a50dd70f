# Past states

## Problem

An auditor asks which robots were trusted in a zone at 14:05 last Tuesday. The log has every change, but no command turned it into a state.

## Options

None of these was measured. The choice follows from what each needs.

| Option | Assessment |
|---|---|
| Walk back from the present | The fastest for a recent time. But an entry does not hold the record that it replaced, so each changed robot needs its whole history, which a pruning cuts. |
| Replicas keep every earlier record | One quorum read. The table grows for ever or is pruned too, and archives would need a second implementation. |
| **The client replays the log** | Chosen. The cluster and the archives share one implementation, which uses the replicas' own function for a change. Its time is proportional to the log since the last pruning. |

## Where the replay starts

After a pruning, the log starts in the middle of each robot's history. Copying all robots in the pruning's block would stall the ledger. Instead a robot's first change after a pruning stores
its previous record. Those records are bounded by the fleet, and a snapshot carries them. They describe the pruning's own block, so the short time between the archive's end and that block needs the archive.

## Details

- A decision's time is its block's time, which five receipts cover. An operator's clock has no influence.
- End times are evaluated at the requested time, so a grant that has ended since is active, and one that was extended later is expired.
- With cells, each is replayed alone, and the record of a move is omitted where another cell owns the robot, as in the present.
- The console keeps the last past state, because each page of a listing would otherwise replay the log again.
