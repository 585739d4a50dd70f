# Counting limited time

## Problem

A pilot that would have been limited 85% of the time reported no slowdown. A status report has only the current mode, and omits causes that last under a second.

## Options

| Option | Outcome |
|---|---|
| Gateways integrate the reported modes | Lost. Most limits are shorter than the 10 s between reports, and reporting each would cost a frame. |
| Robots send cumulative totals | Lost. Every report grows with the reasons and zones that the robot has ever had, and two gateways must agree on a baseline. |
| **Robots send the time since the last acknowledged report** | Chosen. It travels in the report's frame. |

A report at full speed grows by 8 bytes, and by about 6 for each further cause: under 1 byte a second of 1,300, and no frame. A gateway counts a repeated
batch once. If the reply is lost and the robot repeats the batch to its other gateway, it counts twice, so totals can be too high by the share of such
losses. That affects limited and unlimited time alike.

Time without a gateway is reported afterwards, unless the agent restarts first. The agent's own totals are exact.
