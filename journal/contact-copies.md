# Copies of contact reports

## Problem

A robot sent each report to one gateway, and deleted it at an acknowledgement that preceded the write. Removing either of two gateways lost contacts, and so
did a restart with a faulty disk. Gateways that shared a directory took the first unlocked file, and so could hide another's reports. One suspect in 430,000
shared its 4-byte hash with another of 10,000 robots.

## Options

| Question | Options | Choice |
|---|---|---|
| How does the second gateway get a report? | Forwarding would spare the radio one datagram in 30 s, but one lying gateway could then drop a report for all. | The robot sends it to each. |
| How does the robot learn of the sync? | An acknowledgement after the sync stops all reports while a disk fails, and the robot holds only four minutes. Sending each report twice doubles the airtime again. | Each acknowledgement has a bit for each of the 16 latest reports. A healthy gateway gets each report once. |
| How do 256 hashes of 8 bytes fit 1,200 bytes? | A limit of 128 would turn dense zones into gaps. | An interval can take two reports, and counts as covered only with both. |
| Which file does a gateway load? | Only that of its key would lose the reports at a change of key, and need a separate migration. | It writes its own, and loads all of its site. Report IDs remove the duplicates. |

The cost is computed, not measured: at 85 contacts in a report and two gateways, 49 instead of 14 bytes a second on the radio, and 104 instead of 52 KiB
for each robot on every gateway. A lost report shows as a gap for up to 40 s, until the robot repeats it.

## Clock steps

Stored times were related to the new process by the wall clock. After the replicas' clocks stepped back, recent records lay in the future, counted as damage,
and were truncated. A smaller step shifted them silently. A record now names its boot, so a restart uses the monotonic times as they are. After a reboot, a
time in the future makes all contacts of that file count for the last eight hours, without coverage. A step that is shorter than the downtime of a reboot
still shifts them: nothing on the gateway shows it.
