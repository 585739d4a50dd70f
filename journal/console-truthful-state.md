# Truthful state in the console

## Problem

Tests in a browser showed figures that were false, not only late. With 60 revoked robots reporting, an enrolled robot
that never started was not counted as silent. Robots of a stopped gateway became silent. Revoked robots vanished
from every count after a gateway restart. A paused console kept its page looking live, and its plot joined the samples on
both sides of the pause.

## Which robots exist

The counts came from subtracting the number of reports from the number of active robots. Revoked, retired and moved robots
report too, so each of them hid one silent robot. The options were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Subtract only reports whose reason is not `no_grant` | During an outage every robot says `no_quorum`, and a reinstated robot is counted twice until it reports again. |
| Read a site's robots whenever its version changes | Exact, but one revocation costs a read of the whole site from all seven replicas. |
| **Read all robots once, then only those that new audit log entries name** | Chosen. An idle cluster costs one read of the log head every 0.5 s. The site page no longer reads all its robots every 5 s. |

## Revoked robots that do not report

A gateway opens a report session only for a key in a grant. A revoked robot therefore cannot report after either side
restarts. Counting it as conservative would be false for a robot that is off, observe-only or modified. Letting
anybody open a session would make the gateway's table unbounded. Its mode is unknown, and the conservative count is a range.

## A gateway that stops answering

A robot reports to one gateway at a time, and the other may hold an older report for 35 s. When the first stopped,
that older report became the newest. The console now remembers each robot's newest report and discards older ones.
`robot explain` has no memory, so while a gateway is missing it ignores a report whose successor is overdue.

## Age

A request on a stalled connection neither fails nor succeeds. A short request timeout would also cancel reads that are only
slow, so a separate timer dims the page 4 s after the last successful load.
