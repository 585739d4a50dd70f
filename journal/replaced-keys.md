# Recovery after replicas were replaced

## Problem

The newest trust bundle was only in the database. A replica with an empty disk fell back to the installed bundle, so
it knew no peer once six had been replaced. It also counted replaced keys: two Byzantine replicas and one replaced key
were the f + 1 senders of a false snapshot.

## Options

| Option | Result |
|---|---|
| Store the bundle with the attestation keys | Kept. The replica rejoined in 0.7 s, where it had not after 45 s. It does nothing for a replica that was down during the replacement. |
| Require 2f equal manifests | Rejected by argument. If two correct replicas need a snapshot and two Byzantine ones fall silent, only three hold the state, and the cluster never recovers. |
| Require 2f peers to report no later epoch | Kept. A peer without state can report, so the correct peers always suffice. It covers the replica that was down, against three faulty keys. |
| Fetch the changes of epoch from unauthenticated addresses | Kept. With it, the replica in `scenarios/chaos/missed-replacements.toml` recovers. |
| A state hash in each block's certificate | Not built. It would raise the bound to five keys, but needs a new block format and an incremental hash of all tables. |

[Replica](../docs/protocol/replica.md#replaced-keys) has the argument and its limit.

## Order of the writes

The change of epoch is committed to the database before the bundle is stored. In the other order, a crash between the
two would make the next start erase the old attestation key while no disk holds the closings. After such a crash of
three replicas, no quorum could close the epoch. Each start stores the bundle if the database has a newer one, which
also upgrades existing replicas.
