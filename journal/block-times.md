# Block times

## Problem

The log's only time was each author's clock. With an operator's clock 10 minutes slow, `audit list --since` omitted that operator's retirement, and the
contact list did not count the robot as a missing witness. A saved decision that was resent later had the same effect. The search for retirements read a
day past the period to make up for the disorder, and a backup from fewer than five data directories had no date.

## Options

| Option | Result |
|---|---|
| The median of times in the previous block's precommits | Not built. An idle cluster's previous block can be days old, and correct replicas hold different certificates. |
| The proposer's reading, invalid if a voter's clock differs | Not built. Validity must depend only on committed state: a locked block would become invalid as it ages, and stall its height. |
| The proposer's reading, with a nil prevote on a new block | Chosen. It reuses the vote against a censoring proposer, and costs 8 bytes in a block and 24 in a log entry. |

Consensus did not depend on wall clocks before, so four further choices keep it live:

- A replica whose clock is in doubt uses the median of its clock probes. Three clocks that step by an hour then cost less than a second in the simulation.
- The tolerance for an old reading doubles from the fourth round on. With seven clocks an hour apart and no probe answered, a block still commits.
- A replica that resumes from a pause also accepts the time at which the pause began. Without that, a stall of all replicas cost a round, which an existing test caught.
- The tolerance for a future reading stays at 1 s. It need not grow, since every voter comes to accept the proposer with the slowest clock.

A Byzantine proposer can thus move a decision's time by 1 s, or further into the past once three rounds have failed or three voters were paused, but never before its predecessor's.

## Two values

The first design kept only the monotonic time. If a common time source puts all clocks a year ahead for one block, that time stays in the future for
a year, and every join token is expired. Letting the time return would break each reader that relies on the order. So an entry has both: the log time for
order, and the block's own reading for expiry. No replica can tell a common forward step from the correction of clocks that were slow.

Dating decisions by the log time was [wrong for as long as it stayed in the future](bugs/log-time-stays-in-the-future.md). A decision now has its own reading
if that is over 2 s behind the log time, which two lying proposers cannot cause. Searches scan every row, so they need no order. Contact lists need
a sequence before which nothing is in the period, and find it by bisecting the log times.

## Encoding

Receipts, logs and archives of earlier releases must keep their bytes and hashes. A time therefore follows a marker in the position of the height, and
a payload has it as an optional last field. The search index and the history query kept their layouts, with the log time in place of the author's.
