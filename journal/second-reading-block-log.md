# Second reading: the block log and its migration

A model that did not write this code read `storage/`, `ledger/{results,block_store,voter}.rs`, the snapshot installer and the changes to their
tests. It ran nothing for this reading, and did not read `verified_file.rs`, `vote_log.rs`, `read_only.rs`, the simulated disk or the vote log's summaries.

## Checked

| Question | Answer |
|---|---|
| Does every read see every durable block? | Yes. A view stacks the write buffer, the running checkpoint's buffer and a read transaction from before that checkpoint. |
| Does a snapshot see exactly its height? | Yes. A commit copies a buffer that a view still holds, and audit entries never move. |
| Can a commit refer to an unsynced audit entry? | No. Entries are synced first, and a restart overwrites what follows the last commit's position. |
| Can half a checkpoint do harm? | No. Its position is written last, and replaying puts, deletions and clears over a later state gives the same tables. |
| Does a killed process leave unsynced data that the next one trusts? | No. A start syncs the last segment, the database and the directory. |
| Can two digests with one index prefix hide a repeated decision? | No. Each candidate's record is compared by its whole digest. |
| Is the migration atomic? | Yes. One transaction renames the local table and writes the marker. Segments from an interrupted attempt are empty and are created again. |
| Can a peer fill the audit segments? | No. Chunks must match an agreed manifest, and an entry that is already stored is skipped. |

## Limits found

- Truncating or deleting the last commit segment drops any number of commits without an error. No crash does that. The replica notices only if its vote log
  is newer; otherwise it is the undetected rollback of R6. The test of damaged segments cannot count these losses, because its last two commits are empty.
- A damaged audit entry is found only when it is read, and a peer's block request or an operator's log read then stops the replica.

## Changed tests

The power-loss test now compares every table with a model, passes three checkpoints and interrupts the recovery too. The format tests cover both releases.
The damaged-database tests first force a checkpoint, so that the damaged file still holds their records. None is weaker than before.
