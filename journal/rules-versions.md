# Changing the rules of a running cluster

## Problem

Four faults needed new rules in the state machine: a mistyped revocation was acknowledged, an all-clear reinstated a
stolen key, a site operator could retire a site for ever, and one site could use up a cluster-wide limit. The first
release has no version negotiation. Reading its source gave what it does with an unknown variant:

| Where | The first release |
|---|---|
| Peer message | Records `invalid_message` against the sender |
| Client request | Closes the connection |
| Proposed block | Votes nil, so three such replicas stall the proposal |
| Committed block | **Applies it as an empty block and carries on**, with a diverged state |
| State record in a snapshot | Exits |

## Activation

| Option | Verdict |
|---|---|
| New rules only for new variants, no version | Lost. A site operator could still use the old variants, and one new variant in a block diverges old replicas. |
| Each replica announces itself in the log, as a key registration that old replicas skip | Lost. The announcements would be state that old replicas lack, so snapshots differ, and the audit log could not show where the rules changed. |
| Activate at five announcements | Lost. With two Byzantine announcements, two correct replicas are cut off and the Byzantine ones hold the quorum. |
| Administrators only | Safe, but a forgotten step leaves the faults in place. |
| A decision approved by all replicas, or else by administrators | Chosen. It uses the mempool, censorship detection, receipts and audit log as they are. |

The administrators' path can leave a correct old replica behind, and so can a downgrade. Counting it as one of the two
faults was the first plan. Changing the parent digest after the activation costs three lines and makes it a lagging
replica instead, for any number of them. It has by then stored the activation as an empty block, so the new build
applies the last block again at start. Until then it reports its peers' blocks as invalid, which cannot be changed.

Heartbeats accept no further field, and a new message would raise misbehaviour alerts throughout each upgrade. So the
session nonce carries the version, and keeps 88 random bits. An old nonce has the prefix with probability 2^-32.

A replay does not know the replicas of later epochs, so it verifies their approvals only in the first epoch. The
receipts of the log's end authenticate the rest, as they do for changes of epoch.

`testing/upgrade/run` ran both paths against the first release on loopback, with an emptied replica of each build,
a key rotation and a downgrade on the way. Clients of both builds made 28 and 32 decisions meanwhile, and none failed.

## The rules

- **Unknown IDs.** A new outcome, "applied to an unknown ID", would have kept the protection against a delayed
  enrolment. But old clients could not decode the receipt, and every typing error would still block an ID. The
  existing rejection `NotEnrolled` tells old clients the truth too, and R5 speaks only of acknowledged removals.
- **Revocations.** A counter cannot say which revocation to lift, and a field in the robot record would break every
  old client's reads. They are a separate record. The last one is lifted by the existing Reinstate, so each entry has
  one effect on trust and no new outcome is needed. The cost: an old client's Reinstate still lifts all of them.
  The first query returned no version. But a second read can be older than the first, so a client could pair a new
  version with an old list and lift a revocation that it had not seen. The list now carries the version.
- **Labels.** A merge needs no rule: the client merges, and the expected version makes that atomic.
- **Release** frees the ID but not its keys. One of them may be stolen, and a repeated import would trust it again.
- **Limits.** Counting enrolments would stop a large import, so a site's limit counts retired keys. A retirement is
  never refused, so moves into an exhausted site are, or an operator of two sites could enrol in one and retire in the
  other without end. A blocked ID has no site, so that limit belongs to the operator.
