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

## Upgrade check

A cluster, a zone and two robots were created with commit 4a2836b. A new agent on that cluster gave 0.3 m/s with
`zone_names_unavailable`. With the servers restarted on the new build, it gave full speed beside the old agent 0.8 s after the
cluster was ready, and the old `lease verify` accepted its lease. This was one manual run.
