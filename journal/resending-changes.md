# Sending a change again

## Problem

A removal stays on disk until its result is final, so any time can pass before `decision resend` or a console sends it.
Three wrong results followed from treating that attempt like the first:

- The receipts of a revocation that was committed and lifted gave exit code 0 and "trust ends". They also deleted a newer file.
- An unsent revocation or retirement reversed a later reinstatement, at a console's start and without a question.
- A revocation without a quorum gets a second decision for its misspelled IDs, and `--revoked-by` lifted only the first.

## Deciding what "since" means

| Option | Assessment |
|---|---|
| Delete pending files when their author reinstates a robot | It misses other operators and other hosts. |
| Store the robots' versions with the file | A revocation without a quorum has read none, and that is the usual unsent one. |
| Give removals a precondition | It breaks R5: a delayed admission could then void a revocation. |
| Let files expire | An outage longer than the limit loses a revocation. |
| Compare the creation times in the robots' histories (chosen) | It needs no new format, so files of earlier releases work. A slow clock of the other author hides a reinstatement, and the removal then applies, which is the safe side. |

Creation times alone [hid later trust](bugs/fast-clock-hides-later-trust.md). They now decide only if the change has neither previewed
versions nor a recent log position, and never in favour of a retirement.

A history ends at the first older entry that adds trust: it names a version, so its author had seen all before it. The
robots of a change share their reads of the log.

My first version read with a quorum only. That took away the promise that three replicas are enough to send a
revocation, while skipping the check would have brought the wrong result back in every outage. The check now falls back
to f + 1 equal answers, which is what the sending needs anyway.

## One change, several decisions

The decisions of one change already shared their creation time, author and reason. That triple is now its identity, and a
process never uses one time twice. Imports are excluded, because their revocations have unrelated causes.

Corrections used to get their own file, and the original's was deleted first. An interruption between the two lost the
correction, and a correction that was sent alone could revoke a robot after its change had been lifted. The original's
file now stays until the whole change is final, and each sender derives the corrections from it.

## Test

`resend.rs` in the client's tests runs 24 seeds of 40 steps, and asserts that each of six cases occurred. It fails without any
one of these: the check for added trust, the read of the present state, the age rule for superseded files, and the
expansion of a digest to its change.
