# Small backups and recovery

## Problem

At 50 decisions a minute, a backup would reach 72 GB in a year, and every backup read the whole log. After the loss of four
replicas, the three other disks held a revocation that no command could read, and that robot regained full speed.

## Size

An entry took about 2,700 bytes, of which the operator's ML-DSA signature is 2,420 and does not compress. The log hash covered those bytes, so
a backup could not drop them.

| Option | Bytes a decision | Verdict |
|---|--:|---|
| Drop the computable fields, and compress | 2,452, measured | Alone it gains 9%. `audit export` is this. |
| Also let the log hash cover only a hash of the signatures, and omit them | 69, measured | Chosen: 1.8 GB a year |
| Leave the signatures out of the log hash entirely | about 37 | The replica that serves a page could corrupt a signature unnoticed. |
| Back up the state, not the log | 0 | Replicas would have to maintain and sign a hash of the state, and the history and reasons would be lost. |

The last two were not built. Five replicas' signatures still authenticate a backup. Whoever holds five of their keys could now invent decisions in one, but could
already omit revocations from it. Entries from before rules version 3 keep their signatures.

Omitting signatures also removes most of the time: writing and verifying 300,000 decisions took 14 s of CPU against 61 s with them, in a development build.
An increment of 100 decisions took 37 kB and 0.1 s after 30,000 or 300,000 decisions. About 30 kB of that is its trust bundle and receipts, which let the
next `--after` read only this part. An increment is not replayed when it is written, because that would cost the whole history.

## Proving a log without a quorum

Disks hold commit certificates but no receipts, and a block said nothing about the log hash.

| Option | Verdict |
|---|---|
| Replay the operators' signatures | A false directory can omit a revocation. |
| Require three equal directories | Three copies of one pass, one false survivor blocks the backup, and nobody can verify the file later. |
| Include every block | Old blocks are pruned, and they hold all signatures. |
| A log hash in each payload | Works, but changes the proposal format and adds a check for voters. |
| Hash the log hash into the next block's parent digest | Chosen. It is three lines, and voters already check the parent. |

The last block's own entries are not covered by its parent, so the verifier executes them. A faulty proposer can repeat an old
decision, which then leaves no entry. Remembering every digest would not be bounded, so the verifier reads all headers first and
tracks only the digests of final blocks. Directories that never committed a block after the activation of rules version 3 cannot be used.

Completeness is a count. Five replicas sign an acknowledgement, so any three include a signer, and three plus k include one if k of them are false.
Three survivors are thus enough only if all are honest. The output states that assumption; a truncated log cannot be told from a lagging one.

The first test of false logs signed each history anew. Signing is randomized, so they all differed at their first entry and never reached the check
of the last block. They now share their signed decisions.

## The playbook

| Question | Chosen | Rejected |
|---|---|---|
| Where to read the disks | On each survivor, in parallel. The control machine verifies each backup and takes the longest. | Copying the directories moves 48 times as much. |
| How operators return | In the new genesis state, with the threshold, sites and gateway keys | Decisions would need the other administrators' approvals, and the deployment file can name a removed administrator. |
| An incomplete backup | Continue, with every robot revoked | Stopping delays the steps that are needed anyway. |
| Repeating it | The lost cluster's ID is an argument, and each step acts only on files with that ID. | Without the ID, a second run could replace the new cluster. |

Sites are in the genesis state because the deployment file can list zones in another order, which would change their numeric IDs.

## Disks

A data directory grew by 3,360 bytes a decision between the two runs above, so the guide plans with 3.5 kB. The forecast is asked of each
replica separately, after a probe of its release: it then needs no quorum, and a replica of 0.2 does not close the connection.
