# Restoring each revocation

## Problem

A restore enrolled each revoked robot and revoked it once, in one shared decision. Reasons were lost, and lifting a
firmware recall afterwards also reinstated a robot whose key was stolen. A new cluster made from the old deployment file
also had the administrators that the backup had removed.

## Options

| Option | Why not |
|---|---|
| Replay the whole log in the new cluster | Its time follows the history, and robots are active in between. |
| One entry that sets a robot's whole record | Reasons live in the log, so each revocation needs a log entry anyway. Every reader of robot histories would need a second path. |
| Enrol with a temporary revocation, add the real ones, lift the temporary one | It takes one of a robot's eight recorded revocations, so a robot with eight comes back different. |
| Enrol in the decision of the first revocation | After an interruption the robot has its key and only some revocations. The decision also depends on the new cluster's state, so a second run repeats it. |
| **Block the ID once for each revocation, then attach the key** | Chosen. It needs one new entry, Enrol revoked. |

## Decision

Each revocation or retirement in force becomes one decision with the original time and reason, followed by the original
author's name. A second run finds it in the audit log, and does not repeat it
(`bugs/restore-by-other-key-repeats-removals.md`). Decisions that share no robot are sent together, 256
at a time; those that share one keep their order.

The revocations come from the log and not from the state, which lacks those of rules version 1 and those beyond the eighth.
Versions, digests and sequences are those of the new cluster.

A key that the backup removed is refused if the new cluster already trusts it as an operator or replica, because removing
it needs the approval threshold. Gateway keys are withdrawn. A new command then makes all such keys unusable, since the
runbook's next step registers every `gateway.pub` that it finds.

A seeded test applies random histories that start under rules version 1, and compares every robot after one restore and
after a restore of the restored cluster.
