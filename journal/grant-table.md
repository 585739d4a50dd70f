# The grant table

## Problem

A first meeting cost a grant and its Merkle path, about 400 bytes, and a robot meets 2.5 peers a second. That was 160 µs of airtime per robot-second,
and twice that behind a queue, where retries repeated the paths. The cache was lost at every restart, because R10 needs every header since the proof.

## Design

The robot holds all grants of its site in a Merkle tree, and creates its peers' paths itself. The same check as before then verifies each path, so
nothing in the table or its file is trusted. The file needs no checksum: damage changes the root.

**The table need not be current.** The first design followed every delta. But headers already list removals, so a table whose root was certified once
stays valid with a bitmap of the indexes removed since. An incident of revocations then costs no download and no hash.

| Option | Cost, by arithmetic | Result |
|---|---|---|
| Every delta, at once | 14 hashes for each change. 100 changes a second in a site of 10,000 take 200 µs/s, all of a robot's budget. Each simulated robot also needs its own copy of every changed path. | Rejected |
| Pages of 16 grants, each with its own path, and no deltas | After a restart no page can be verified, unless the file is trusted. | Rejected |
| **Deltas once paths have cost as much** | Each path earns credit for 16 grants, and the gateway declines a pass that needs more. | Chosen |

That is the rent-or-buy rule, and it needs no estimate of the site's size, its rate of change or the robot's meetings. It also staggers a new fleet's
downloads: a robot starts after 40 paths in a site of 640, and after 625 in one of 10,000.

A part fills the rest of a reply's datagram, about 15 grants, so the table costs no frame and needs no timer. A gateway keeps only the version of
each index's last change. After its restart it does not know earlier changes. It then assumes that a robot's table is good, because sending every path
again would load the radio in a failover, and offers the whole table in place of a delta.

The tree is persistent, at 270 bytes a grant. A robot keeps its certified version while it builds the next, and simulated robots share the nodes of
the file that they start from. Each still hashes every path that it uses.

## Gain

`tenth-of-radio` on the whole channel, with FN-DSA-512 and two Byzantine replicas, in virtual time on seeds 1 and 2:

| Airtime, µs per robot-second | Steady | Incident |
|---|--:|--:|
| Paths | 1,020; 1,097 | 1,339; 1,352 |
| Table | 804; 916 | 1,171; 1,218 |

The remaining paths and the deltas cost 4 µs/s when steady, and 7 in the incident.

An agent that starts with a table of 10,000 grants has 2.6 MiB more anonymous memory, and one with 30,000 has 7.8 MiB more. A download of the whole table
beside a certified one doubles that until it ends.
