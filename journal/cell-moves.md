# Moving a robot between cells

## Problem

Without a move, a robot changed its cell by a retirement and a new enrolment. It needed a new key, lost its revocations, and could be
trusted in both cells for the length of a lease. Cells never contact each other, so a client must carry the state, and can die at any step.

## Design

`Receive`, `Depart` and `Activate` (R14), and `CancelTransfer` for a move that a concurrent change has made impossible. Only the first is
planned. The others follow from the two cells' records, so the client saves only a marker that names the moves.

| Question | Options | Choice |
|---|---|---|
| What identifies a move? | The source's version, which then must increase across cells; a random value | Random. `Receive` names the target's own version like any enrolment, so no order between cells is needed, and duplicates of an ID cannot confuse it. |
| What is `incoming`? | A revoked robot with a special revocation; a status | A status. Otherwise an ordinary reinstatement activates the robot early, and no list can tell a move from a duplicate. |
| Does a plain revocation apply to an incoming robot? | Yes, and the client matches both sides' outcomes; no | No. An outcome is only "applied", so a saved revocation could land on a move that is later cancelled. Now every acknowledgement is the owner's, or names the move. |
| How does a resumed move time its wait? | From a read that shows the departure; from its receipts | Receipts, because only they show that the source's replicas have stopped attesting. |
| Does a saved revocation follow the robot? | Always; after a confirmation | After a confirmation. Its guard covers one cell's log, so it could undo a reinstatement in the next. |

Cells are read at different times, so a plan can see the target before `Receive` and the source after `Depart`. A plan by ID that sees any
record of a move reads again until two readings agree. A plan by a selector sees no such record, so it looks for departures since the log
heads that it read first. Each costs one round trip, and a single cluster pays neither.

## Checks

`spec/src/transfer.rs` has three cells, three moves, a revocation and a duplicate. Each of eight mutants removes one rule and fails.
The model refuted the first design: a duplicate moved into the cell that the other robot had just left, and took the revocation that was meant
for that one. A departed record now accepts only the same robot, which is known by its key at its first move.
The client's tests plan and send a revocation at every pair of steps, with the move then continued or killed.

`test_cell_move_faults.py` kills the client, either cell or all three at each step on real processes, and `qlease-dst --cells` adds random faults.

## Recovery

A restored cell can lack its half of a move, and the other cell still has the other half. `cell reconcile` compares the two, by the versions that each move
names. A lost departure is repeated. A lost arrival is repeated as revoked, because its later revocations are lost too. The source keeps its
end time and proxied mark for that. Its zones are not repeated: their IDs can be newer than the backup, and would then name other zones.

The first version only warned against a reinstatement before that, so that a cut WAN could not prolong the outage. It let a robot be active in two cells.

| Option | Result |
|---|---|
| Each reinstatement asks every cell. | Rejected. A cell that was ever restored could not reinstate during a cut, or with its own configuration. |
| A fact for each robot: not yet confirmed | Rejected. A robot that the restore keeps active would need every cell at its first reinstatement, months later. |
| The restore sets a flag. | Rejected. It changes the state hash in the genesis files of released versions. |
| A decision records the reconciliation, and the replicas reject reinstatements before it. | Chosen. It covers every client, and a cut after it costs nothing. |

The replicas know that they are a cell only from the registered cells. If the backup precedes the first registration, only a client with several cells refuses.
A single cluster that was restored needs one `cell reconcile` before a split.

[The robot's switch](cell-switch.md) is a separate design.
