# An exact restore

## Problem

A restore re-enacted its backup as new decisions in a running cluster, and merged longer backups into it. Whatever it did not re-enact was
lost: released IDs, former sites, the order of gateway keys, the audit log. It recognized its own decisions by their reason text. The code grew
from 462 to 1,736 lines through about 35 bug entries, and six known issues remained. `recover.yml` also reactivated a revoked robot if one of
two surviving directories was an older copy.

## Options

| Option | Result |
|---|---|
| Keep the cluster ID, and put the backup on the replicas' disks | Rejected without a trial. Site versions would go backwards (R4), and a lost admission could apply again. |
| A typed restore record, and still a re-enactment | Rejected. Each new kind of state would again need its own re-enactment. |
| Always start from a stored copy of the state, and keep the old log only as a hash chain | Rejected. Every restored cluster would store its state twice, and `audit verify` could not replay inherited decisions. |
| **Replay the log, and append unsigned entries** | Chosen. The first entry changes the cluster's identity, and the others are ordinary commands. |

The revocations until confirmation are thus ordinary ones, so histories, searches and `reinstate --revoked-by` need no special case. The state
is whatever the replay's blocks write, so a new kind of record is restored without any code. The property test compares stored records by key for that reason.

With 100,000 robots, on three cores of a busy machine and in one run, a backup took 3.6 s and 3.7 MB, or 4.5 s and 4.0 MB without the log.
`init cluster` and seven runs of `init replica` took 22 s together, and confirming all robots 11 s.

## Details that were not obvious

- **Backups omit signatures,** so inherited entries store their hash instead. A faulty replica could strip an entry of the current cluster in the
  same way without changing the log hash, so clients and the audit repair accept that form only for another cluster's decisions.
- **Heights continue,** because the proof of an offline backup finds its last block's entries by height. Epochs start at 0, because agents and gateways
  assume that. So an inherited decision of a later epoch has no receipt, and `decision status` counts every inherited one as acknowledged.
- **The restore's entries have no block time.** No replica has checked the creator's clock, and the log's time never decreases.
- **Old decisions** name the old cluster, so none applies again. Those in the backup keep their results.
- **Join tokens** are revoked: one may have been revoked or used up after the backup, and its file names the old cluster.
- **Gateway keys and operators** stay, since a recovery needs them. One that was removed after the backup is valid again; no backup can show that.
  `init cluster` prints the operators, `--admin` replaces them all, and `backup diff` names both kinds if a longer backup turns up.
- **Robots are revoked by default, also in `recover.yml`.** Too few directories survive a real loss to tolerate a fault. The reproduction of the Ansible bug
  expected an active robot from the same two directories for which the other reproduction expects a revoked one, so it now confirms the robot first.

## A backup without the log

Five replicas sign the hash of their state at one log head. Each holds a view of its database and hashes one page of 1 MiB for each request, so the ledger's
thread never stalls. Pages omit the height and key registrations, which differ at one head. The restored cluster's log starts at that *base state*, whose pages it
keeps, because its own offline backups have no other way to authenticate a state. Its restore entry names their hash.

Pruning can replace a cluster's base state by a later one, and a split into cells is a restore whose further entries remove the other cells' sites.

A cluster that lacks an entry everywhere still reports no replica as ready, because readiness permits wiping the next disk. The way out is now such a backup and a restore.

## What stays impossible

- A file of 0.3.0, or a data directory before rules version 5, has no trustworthy time. Otherwise a backup ends 1 s before its last block's time: a missing
  decision is in a later block, whatever number of directories survive.
- No program can apply the trust that a longer backup adds ([proof](bugs/longer-backup-omits-added-trust.md)). `backup diff` lists it, and offers only the removals.

## Ansible

Before 2.19, Ansible expands every variable of a condition before it evaluates `and`, so each variable is now valid in every state. CI runs a recovery and
an upgrade with 2.14 and with the newest version, and the other scripts with 2.19.
