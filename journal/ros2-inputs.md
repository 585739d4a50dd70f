# Inputs of the ROS 2 adapter

The adapter took the last message of each topic as the truth, and rebuilt limits after a restart from a file. Five scripts showed the
result: full speed beside a revoked robot when two sensors shared a topic, an older latched zone after a restart, and limits that were
lifted by a stall, a restart or a kill. Three rounds of patches had each added a table by GUID.

## What Nav2 does

Read in `nav2_costmap_2d/plugins/costmap_filters/speed_filter.cpp` at 01f8d131:

- The publisher is volatile, and sends only when the limit differs from the previous one.
- The previous limit starts as "none", so a robot outside every restricted area produces no message at all.
- `initializeFilter` creates a new publisher and does not reset the previous limit. A costmap reset calls it again, so an ordinary
  recovery replaces the publisher without a new message.

## Options

| Rule for a limit input | Outcome |
|---|---|
| Conservative until it has spoken (the first design) | A robot that enters no restricted area is slow for ever. |
| A new publisher means no limit | Wrong after a costmap reset inside a restricted area |
| Conservative only if the publisher is older than the adapter | Needs no file, but starting the adapter second leaves the robot slow. |
| Ask RTPS whether the writer has ever sent | Exact, but Cyclone DDS exposes no sequence number. |
| Store the last limit (0.4.0) | It misses a change during the restart. |
| Evaluate Nav2's mask in the adapter | A second copy of Nav2's logic, for one kind of source |
| **Store which publishers were in use, and treat their limit as unknown** | Chosen |

The file is written at a publisher's discovery, before its first limit, and an orderly exit removes those that never published. It is
rewritten in place, so a full disk or a kill leaves it incomplete, which counts as "every publisher". No stored value can raise a speed.

One case cannot be fixed. A volatile source that published only before any adapter listened gives the same observations as Nav2's silent
filter, and one of the two must get full speed. Nav2's own controller has the same gap. The manual says to start the adapter first.

Zones and neighbours take exactly one publisher. A latching publisher that has sent nothing does not count, because its silence is
proven. Limits of several publishers are combined by their minimum and reported as an error. That obeys every
source, and keeps released set-ups moving. A source that has gone is replaced only by one that appeared after
its last message, because DDS reports a stall and an exit alike.

A short timeout for latched zones was rejected: a latched zone is published once, and the released manual allows that.

## Tests that changed

`ros2-shared-input-lifts-limit` also required that a deleted publisher's limit ends while an older publisher remains. That is the stall
fault seen from the other side, so the limit now stays. The tests of stored limit values went with the mechanism; their scenarios (stop,
kill, slow sync, full disk) are in `test_limit_that_changes_during_a_restart_is_not_exceeded`.
