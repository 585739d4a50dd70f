# Selection and submission

## Problem

On a local cluster of commit 4a2836b, `robot revoke NORTH-0001 north-O002` exited with 0 and left both robots
trusted. `reinstate --site north` lifted unrelated revocations, and `label --set` deleted the other labels.
"Submitted" was printed before any connection existed, and a revocation that reached no replica was lost. The
command line and the console each had their own rules for which IDs count.

## One planner

`Client::plan_change` puts every given ID into one of two lists, changed or not applied, and success needs the
second to be empty. The text parser returns the words that it does not understand, so that they reach that list.

| Revocation by ID | Result |
|---|---|
| Never read first, as the command line did | Cannot correct letter case, and under rules version 1 each typing error blocks an ID |
| Always read first, as the console did | No revocation without a quorum, so R8 cannot stop the site |
| **Read for at most 2 s, else send and plan after the acknowledgement** | The same report with and without a quorum. During an outage the replicas get the revocation 2 s later. |

Closest matches are computed in the client, because a new query would not work before an upgrade ends. It reads the
first 20,000 robots. In a larger fleet it searches for the whole ID and then for each half, since one wrong
character leaves a half intact. Edit distance alone ranks `amr-OO9001` equally near `amr-009001` and `amr-019001`, so
characters that look alike rank first.

Whole commands, development build, a shared host, one run each:

| Command | 10,000 robots | 100,000 robots |
|---|---|---|
| Revoke one exact ID | 0.77 s | 0.81 s |
| Revoke one exact, one upper-case and one mistyped ID | 0.86 s | 1.08 s |
| Revoke 12,000 upper-case IDs | | 2.0 s |
| Reinstate them | | 2.4 s |

A revocation of 12,000 robots is two decisions, which the check for mixed revocations would refuse to reinstate
together. The decisions of one change therefore share their time, and count as one if author and reason match too.

## Text that only mentions a robot

The parser split unknown text into words, so `# amr-2` reinstated amr-2 and a note `collided with amr-3` revoked amr-3.
In the other direction, it took `Robot, north-0160, north-0161` for a header and silently dropped two columns of IDs.

| Option | Result |
|---|---|
| Accept only one ID per line | Refuses the lists that people paste in an incident |
| Select every word that is enrolled | The fault itself |
| **An ordinary word ends a list, and the rest of the line is reported whole** | `Please revoke amr-1` now selects nothing and is named. It cannot be told from `Seen by amr-1`. |

A word without a digit or hyphen counts as ordinary unless the registry has it, which costs one more read for such text.
Command-line arguments never start a note, because scripts pass IDs of any form there.

Labels were compared byte by byte, so a no-break space hid a robot from a revocation. Cleaning new labels would have left
stored ones, so the comparison folds spaces, dashes and quotes. Letter case can be significant, as in a serial number.
Replicas therefore return those robots too, and the planner names them without changing them.

## What "submitted" means

| Evidence | Result |
|---|---|
| The request was written to a socket | Also true for a paused or partitioned replica. It only separates "not sent" from "outcome unknown". |
| A new response for an accepted decision | Released replicas do not send it |
| **Three replicas answer a later request without having refused the decision** | Needs no protocol change. Costs one small request for each replica that is silent for 250 ms. |

The probe is `GetEpochChanges`. A query would be wrong: an operator who removes themselves gets a rejection for it,
which the client would count as a refusal of a decision that has committed.

## Pending decisions

Only decisions that remove trust are kept on disk: sending one late can slow a robot, but never trusts one. A late
revocation is still unwelcome after the operator has repeated it and reinstated the robot, so a successful change
deletes the pending decisions that it repeats.

## Wrong first versions

- That comparison used exact IDs, so a pending list with one typing error was never deleted.
- A line that looked like a row of `robot list` gave its first word. A shell's `$(...)` joins all rows into one line,
  which silently selected only the first robot. Such a line is now reported.
