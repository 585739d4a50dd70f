# A second reading of backups, restores and pending changes

Read by someone other than the author: `archive*`, `inventory/restore.rs`, `change.rs`, `change/later_changes.rs`, `pending.rs`,
the registry's `audit.rs` and the `backup` command. Not read: `archive/removals.rs`, `change/state.rs` and `change/identity.rs`.
Replaced tests were compared by name only; each has a successor.

## A backup verified without a signature of the trusted replicas

Verification required the trusted bundle to be somewhere in the archive's chain of epochs. That was enough while the log ended
with receipts of the newest epoch. A backup from data directories may end with a commit certificate of the epoch before.

Closings authenticate forwards only. So with a trusted bundle of epoch 1 or later, the genesis state, the closings that name that
bundle and the certificate could all come from unknown keys, and the archive verified.

The signatures at the log's end must now be from the trusted bundle's epoch or a later one, when a backup is made and when it
is verified. A cluster that was lost in the very block that ended an epoch needs an earlier bundle, and the error says so.
`a_trust_bundle_does_not_authenticate_a_block_of_the_previous_epoch` fails without the check.

## Left as they are

| Observation | Why |
|---|---|
| Whether trust was added after a pending removal is decided by two operators' clocks. | A wrong answer either asks for a confirmation or applies a removal, and neither adds trust. |
| A repeated restore needs a new `--unconfirmed-out` file, which lists only the robots that were still missing. | The first file is written before any enrolment, and an unlisted robot stays revoked. |
| A restored reason at the size limit loses the name of its author. | The backup keeps it. |
