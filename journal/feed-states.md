# Feed states, and who gets suspended

## Problem

A feed's state was spread over 17 fields, a ticket, two standby flags, the budget's end time and the runtime's link
generation. Four faults came from combinations that nobody had listed:

| Fault | Cause |
|---|---|
| UDP was dropped during a burst, and a site had no lease for 5 of 8 s | Any message reset the idle timeout, and updates still arrived on TCP. |
| Correct replicas were suspended for 30 s | One flag recorded that a signature was expected, however many subscriptions were open. Each epoch change subscribed all seven again. |
| A rotation slowed half of a site behind 2 Mbit/s | Each of 14 feeds carried the 31 kB change. |
| Feeds stayed on TCP silently, or never connected | A wildcard socket answered from another address. A 3 s timeout ended each handshake before the kernel's MTU probing. |

The deterministic simulation saw none of this, because it left a suspended feed's connection open and asserted nothing about it.

## States

`FeedState` has five states and one transition function. Everything that ends with a connection is one struct, which is
replaced as a whole. Only chain values and fragments now keep a feed on UDP.

The feed did not get smaller: 2,613 lines instead of 2,163. The fixes below added more than the states removed.

A stalled replica looks like blocked UDP, and its feeds then stayed on TCP until the next probe, up to 8 s later. Keeping the
route through silence would never detect a block. Restoring it unprobed would cost a blocked feed another 300 ms. So the
replica's first message causes a probe, and the route is back after two round trips. The timeout is at least four intervals: with
2,000 gateways the interval is 155 ms, and one lost datagram would have exceeded 300 ms.

## Budgets

The simulation now closes suspended connections and fails if the replica was correct. Each row adds to the previous one.

| Rule | Seeds that suspended a correct replica |
|---|---|
| Count open subscriptions, exempt late copies of applied updates, and charge no redundancy without five other fresh feeds | 10 of 600 |
| Judge that freshness equally for all feeds; replicas never sign without a chain | 12 of 2,000 |
| Forgive four signatures a second instead of one | 6 of 3,000 |
| Charge no redundancy in a cluster without chains, in place of the freshness rule; a replacement inherits no debt | 7 of 2,000 |
| Compare signed times instead of arrival times, and charge nothing unless three replicas attest | About 1 of 1,000 |
| Credit subscriptions only to repeated signatures, and accept the first on a connection | 5 of 10,000 |
| Accept a chain that ends 300 ms later than the previous one | 0 of 10,000 new seeds |

Some failures were the simulation's own: it delivered a paused process's frames for a closed connection on the next one.
My first rule was itself a cause: with exactly five fresh feeds, only the sixth had five others, so only it was charged.
The rate of one signature a second was the larger error. Restarts, short chains and a paused gateway's backlog exceed it, while
the attack that the limit exists for signs at every tick. Slower waste is left to the byte limit.

With two Byzantine replicas, a site's inbound traffic over 30 s was 650 kbit/s with `flood_messages`, 631 with
`replay_messages` and 398 with `sign_future_expiry`, against 522 (one run each). Replays cost more than before, 21% instead of 8%.

A second reader found that the exemption for late updates started again with each connection, so a replica could replay
them by reconnecting. It now outlasts the connection.

Two cases remain in which a correct replica can exceed a limit: it replays about 900 versions at once, or it delivers a large
update more than a second before the third fastest. Neither can be told from a flood when it happens.

## One copy of an epoch change

| Option | Result |
|---|---|
| Gateways of a site share the change | Still seven copies. Not built. |
| All announce, then the gateway requests one | One more round trip in each rotation, and an older replica rejects the request. Not built. |
| One standing source, and the others announce (chosen) | 49 kB for a rotation with six feeds, attestations included; six copies would be 184 kB alone |

With 600 robots behind 2 Mbit/s, one run each in real time, a rotation left robots without a lease for 0.9% of 14 s before, and
for none after. The slowest renewal still took 1.1 s.

A source that withholds the change costs 300 ms and a round trip; then two more are asked, so one is correct. The timer starts
when five have announced, so two liars cannot cause copies. The gateway holds each attestation of the announced epoch until it
can verify it, which also removed seven subscriptions for each change. The two earlier changes that every feed delivered at
start-up are gone, because the fetch on demand already covered them.

## Idle segments

Both ends of two connections sent keepalives every second, and the directory was polled every 2 s at each replica. Requests now detect dead
connections, and the replicas are polled in turn. A replica now sends an idle gateway 0.14 segments a second in a 7 s sample,
and about 0.25 with the requests at 20 s intervals, instead of 3.5.

A longer kernel keepalive alone would not do. With the 3 s limit on unacknowledged data, one lost keepalive closes the connection.

## A small MTU

Clamping every connection's segment size is simpler, but triples the packets of a signature where jumbo frames work. So it
is clamped after a handshake has timed out. The process remembers that server, because the fetch of operator keys waits only 1 s.
