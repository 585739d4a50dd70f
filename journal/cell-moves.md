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
| A decision records the reconciliation, and replicas with registered cells reject reinstatements before it. | The second version. `--assume-no-later-revocations` needed no reinstatement, and a backup from before the first registration has no registered cell. Both let a robot be active in two cells. |
| Mark a cell at its deployment, or mark the site's configuration. | Rejected. A cluster becomes a cell by a split at any time, and configurations can be written by hand. |
| The restore records whether it is that of a cell, and a cell starts without an active robot. | Chosen. It was once rejected for changing the genesis files of released versions, which was wrong: no release has an exact restore. |

**Safety.** A restored cell starts without an active robot. Only `Reinstate` can activate one of the backup's, and the replicas reject that before
`CompleteReconciliation`, whichever client or configuration sends it. The client submits that only after every other cell has answered, each robot that
one of them owns or is about to own has departed here, and each move that the lost cluster had only started is cancelled in its target. The lost cluster
signs no further departure, so no other cell can gain one of the remaining robots later. With `--assume-no-later-revocations` the client then lifts the
restore's own revocations, whose digests the state has. A robot that was revoked meanwhile stays revoked, and a repeated command finishes the work.

Writing that paragraph found three more cases, each of which has a test now:

- A client that was paused before `Activate` could continue after the reconciliation, which had ignored the `incoming` record. Hence the cancellation.
- A robot that got a new key after the backup, and then moved twice, cannot be told from a duplicate: the first target has overwritten its record of the arrival.
  It gets a further revocation, and the command names it.
- A cell that only another cell had registered could be missing from the configuration.

The formal model in `spec/src/reconciliation.rs` found a fourth. Cells are read at different times, so a robot that moves to a third cell and back can appear as `incoming` in both, without an owner.
The client now reads until two consecutive readings agree.

**What no program can do.** Both proofs compare two histories with the same backup.

- *Tell a cell from a single cluster.* In one history nothing follows the backup. In the other, a cell is registered and a robot moves there. The backup, the new
  keys and the site's configuration are equal, and cells have no contact. So the restore asks: without a registered cell in the backup it needs `--single-cluster` or
  `--with-other-cells`. `recover.yml` answers from the deployment file. A default would be wrong in one of the histories.
- *Activate a robot while another cell is silent.* In one history the robot has moved to that cell, and in the other it has not. Only that cell knows which. So a cell that is
  lost during a cut stays slow until the cut ends.

[The robot's switch](cell-switch.md) is a separate design.
