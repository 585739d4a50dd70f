# One call for the planner

## Problem

In a trial with 16 real agents, every robot kept full speed beside a revoked neighbour. Verdicts existed, but each
application had to manage contacts and combine verdicts itself, and the ROS 2 adapter did neither.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where is the check evaluated? | One function, on the agent's state or on a library's copy of it | A round trip takes 130 us from Python, and waits for a frozen agent. |
| Who owns the contacts? | The agent, with an expiry | The connection: a client that connects for each call would never trust anybody. |
| When does a contact end? | 2 s after the first call that omits it, or after 30 s without calls | One lifetime. At 2 s, a slow poller never sees trust. At 10 s, contacts of 4 s last 3.5 times as long. |
| How does a library report neighbours? | A non-blocking write on the subscription, with one request in flight | A second thread, whose wake-up is a system call too |
| The robot's own ID as a neighbour | Untrusted | Ignoring it would let any robot pass by showing the observer's ID. |
| Which velocity type does the adapter use? | That of the discovered publisher | `ROS_DISTRO` is unset under systemd and misses `enable_stamped_cmd_vel`. |

## Speed

The first version parsed every ID, and collected the C array without reserving space. A contact's ID is already valid, so only
untrusted ones are parsed now. The two changes were not timed apart. Ten neighbours through C, in five alternating runs at a
load average of about 90 on 32 cores:

| Version | Runs, ns |
|---|---|
| First | 1,918, 1,393, 1,343, 1,919, 1,622 |
| Current | 877, 557, 851, 888, 899 |

## What failed

Selecting the loopback interface under `ROS_LOCALHOST_ONLY` was not enough. A confined Cyclone DDS 11 subscriber
with default discovery settings received nothing until the adapter also allowed multicast discovery there.
