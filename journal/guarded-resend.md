# Resending without clocks

## Problem

A resend must not reverse a reinstatement that came after its signature. It walked each robot's history and compared the authors' clocks,
with three time constants and a limit on the search. About 27 bugs were in that code, and one had no fix in it: a reinstatement that
[commits between the check and the removal](bugs/resend-reverses-concurrent-reinstatement.md).

## Options

All were compared by reading; only the last was built.

| Option | Why not |
|---|---|
| Plan again, and sign a new conditional decision. Replicas keep one revocation for each request ID. | The operator has the first digest, and uses it for `decision status` and `--revoked-by`. Both would need an alias in the state. A replica that holds the first attempt could commit it after the second was lifted, so request IDs would have to be kept for ever. |
| Put the condition outside the digest, like an approval. | One log entry, but equal digests would no longer mean equal decisions. The mempool, compact proposals and backups rely on that. |
| Only check in the client. | Leaves the race, and cannot apply a decision to some of its robots. |
| **Commit a guard for the digest, and then send the same bytes.** | Chosen. It costs one more commit and log entry for each resend that finds its decision uncommitted. |

R5 already applies a digest once, so "one revocation for each request" needs no new state. The guard also covers a copy that a replica holds.
Only the author can guard a decision, so nobody else can make a revocation fail.

The guard lists the entries that the client withholds. Letting replicas compare with the plan's sequence alone would have been smaller,
but their facts omit what happened before rules version 5, and only the client can read that from the log.

## The baseline

A plan with a quorum knows the sequence of its robots. One without asks three replicas for the end of the log. If those are unreachable too, only
the last sequence that the key has seen remains, and it can be weeks old.
The resend then also asks about trust that really preceded the signature, because both orders leave the same log and files. The earlier code guessed from
clocks, since asking [held back 500 revocations](bugs/earlier-admission-holds-saved-revocation.md). Now only that robot waits. A running console keeps the
sequence current, and any other resend has an operator to answer.

A first version let admissions and moves pass whenever the baseline was old. A regression test showed that it reversed a later admission unasked, which
the manual rules out. That exception now applies only to a key that has never seen the log, for which every robot would otherwise wait.

Without a quorum there is no guard. The resend checks the state of three replicas and sends as a first attempt does, and names any trust that it reversed.

## What stayed

A removal by site or label whose preview had no quorum is still not saved. Planning it later would select robots that the operator never saw.

The client still asks for the rules version with a digest that no decision has. Command lines must be upgraded before the replicas, because those of 0.4.0
cannot read the new receipts. A replica of 0.4.0 closes the connection on an unknown query, which a client cannot tell from a failure. With a query of
its own, `status` could not count those replicas during the upgrade, and each resend would first wait for a timeout.

## Tests

`tests/client/resend.rs` runs 32 random sequences of 60 steps against a model. `processes.rs` does so with several keys and consoles. It had
required that some reinstatement is reversed and named, and now requires that none is.
