# Authenticating zone names

## Problem

Grants hold zone numbers, and planners know names. A mapping from an untrusted gateway could swap two names and so give
full speed in a zone without admission. Lease format 1 had to stay valid, stored logs had to replay to the same state, and
renewals could not grow.

## Options

Only the last was built. The others' costs are arithmetic.

| Option | Cost | Result |
|---|---|---|
| Names in the agent's configuration | None on the radio | A new zone needs an edit on 4,000 robots. |
| A hash of the names in the site header | 32 bytes in each header | Changes lease format 1. |
| Reserved leaves in the grant tree | 32 bytes in every proof when they take a tree past a power of two | Changes roots at activation, and every count of grants needs an exception. |
| The operators' signed decisions | 2.4 kB for each decision | Robots know no operator keys, and a signature shows neither commitment nor order. |
| A separate table that three replicas sign | 8.6 kB each way for 40 zones, once for each start of an agent | Chosen |

Zones are only appended, so the table needs neither an expiry nor a quorum of five, which would take 13.4 kB.

## Details that changed on the way

- The first draft sent names. The threat model promises that a gateway's UDP port lists none, so it sends hashes. An error
  for an unknown zone therefore cannot list the valid ones.
- Three signatures are too few under an old trust bundle, because replaced replicas keep their identity keys. The agent
  accepts a table only while it holds a lease. To hide the gateway's own fetch, it sends one request before the lease. On
  loopback, three agents had their names at most 6 ms after a client saw their first lease.
- Gateways use the client protocol and not the feed. A released replica closes a connection at an unknown request, which
  on the feed would stop renewals during an upgrade.
- Requests are padded in place of a cookie. That doubles a one-time cost, and keeps the gateway free of state.
- A timeout for each chunk was not enough: a Byzantine gateway could answer 42 chunks just in time, for about 50 s. A
  whole attempt now has 2 s, which doubles each time it expires.

## Renames, and names in place of hashes

| Option for a rename | Result |
|---|---|
| Replace the entry | A signed table has no expiry, so a gateway could serve the old one after the name had gone to another zone. |
| A display name for operators only | Planners would keep the misspelling for ever. |
| A new zone, and a move of every grant | One decision for each thousand robots, a removal for each, and every planner must change at the same instant. |
| **The former name stays in the table** | Chosen. No grant or header changes. Each rename takes one of the site's 1,024 names. |

An agent that has only hashes cannot show a name. Showing those that its planner has passed would leave numbers on a new robot, and with a map for ever.
So the table now has the names, and the threat model says so. The hashes had no salt, so they hid only names that nobody could guess. A name of 8 bytes takes 12 in place
of 32. The agent still gives its clients hashes. It learns of a rename when a planner passes the new name, and shows the former one until then.

## Upgrade check

A cluster, a zone and two robots were created with commit 4a2836b. A new agent on that cluster gave 0.3 m/s with
`zone_names_unavailable`. With the servers restarted on the new build, it gave full speed beside the old agent 0.8 s after the
cluster was ready, and the old `lease verify` accepted its lease. This was one manual run.
