# Downloading grants in verified chunks

## Problem

Three open bugs had one cause: a gateway needed all grants of a version before it served any, and got them in frames of any size.

| Bug | Why |
|---|---|
| [An import of 10,000 robots ended a site's leases for 17 s](bugs/large-import-ends-site-leases.md) behind 2 Mbit/s | Seven replicas each sent 0.6 MB. |
| [A long outage multiplied snapshots](bugs/long-outage-multiplies-snapshots.md) | A slow source looks like a slow uplink until its snapshot ends, so three arrived at once. |
| [False updates or one huge frame filled an uplink](bugs/false-updates-fill-uplink.md) | A correct replica sent equally large frames, so none could be refused. |

The roofline rules out every design that only removes copies. One copy for each of two gateways takes 4.6 s, and the key hashes alone
2.6 s, against the 0.75 s that a lease has left at its renewal.

## Options

| Option | Outcome |
|---|---|
| [Shards](../experiments/sharded-updates/README.md) | Built earlier and undone: 0.8 to 2.3 s without a lease, and one late shard started a loop. |
| Attest the old header while a version only adds grants | Not built. It changes R1, and the next revocation ends it. |
| Push the hashes of the new subtrees in the update | Not built. It saves a round trip, but a second import or a revocation inside such a subtree needs a request anyway. |
| A table of page hashes, and pages on request | Not built. A page can change between the two answers, so a busy site might never converge. |
| **A prefix of the indexes, with the hashes of the rest** | Each chunk is checked against one certified header, whichever replica and version the previous one came from. |

A chunk ends with a whole grant and its right siblings. My first draft ended it at any index, but an absent leaf does not fix the
depth of a proof, so a liar could have declared present grants absent.

The registry allocates the lowest free index, so running robots are in the prefix and imported ones after it. The gateway serves a
version as soon as it has no outdated leaf. A later large change can shorten the prefix again. The request therefore names three ranges
with a version each; with two, the part that was already downloaded would be repeated.

The attester answers, from its own copy of each site. The ledger is busiest during an import, and can wait for its disk. The copy costs about
170 bytes for each robot, and replaces the retained updates, which already duplicated every site of up to 4,096 robots.

A change of zones alters the grants of running robots, so it cannot wait. A chunk therefore omits the robot and key where the gateway has them, and groups the
indexes with equal zones and versions. For 2,000 such robots that is under 1 kB instead of 115 kB. With it, an admission of 10,000 robots behind 2 Mbit/s slowed no agent.

## Pacing

One chunk is in flight, and its size follows the last one's delay. That bounds the queue without an estimate of the capacity. It also solves the
choice between a slow source and a slow uplink, which [undid an earlier fix](bugs/slow-replica-prolongs-uplink-outage.md): asking another
source now wastes one chunk. Sources are compared by the indexes that they cover in a second, because bytes can be padded.

My first timeout was the round trip plus twice the last transfer time. Without UDP the first answer is the only round trip, so the transfer
seemed to take no time, chunks grew fourfold, and every request timed out: 16.6 s for 7.4 s of grants. It now scales the last whole answer.

## Results

A restarted gateway of 4,000 robots, in virtual time, without the bytes of attestations:

| Uplink | The grants' bytes | Until leases |
|--:|--:|--:|
| 0.25 Mbit/s | 7.39 s | 7.72 s |
| 0.5 Mbit/s | 3.69 s | 3.74 s |
| 2 Mbit/s | 0.92 s | 0.98 s |

With real processes, two gateways behind 0.5 Mbit/s missed 5,000 changed grants and lost their connections. Leases returned after 2.07 and 2.15 times
the time of those bytes: the throttled chain values took about 255 kB, although the gateway could use none. A long download now pauses them, which gave 1.78 (one run).
The pause ends 2 s after the last progress, because a gateway needs attestations to find a source.

With real processes, two gateways behind 2 Mbit/s and router queues of 50 and 250 ms, an import of 10,000 robots and a revocation of one of them
slowed none of four agents (one run each). The site received 2.2 MB in 20 s, of which the idle feeds are about 1 MB.

Two replicas that sent false updates of 4 KiB or 1 MB in place of each chain value slowed none of 200 robots behind 2 Mbit/s with a 50 ms queue. The slowest renewal
took 158 ms in both runs.

## Gaps

An import used to fill the indexes of retired robots, and running robots waited for those grants: 5,000 limited four agents for 0.75 s behind 2 Mbit/s.

| Option | Outcome |
|---|---|
| Send only the hashes of new grants first | Not built. Scattered gaps need 32 of each grant's 59 bytes anyway. |
| Let the client pace the import | Not built. It does not know the uplink, and would slow every import. |
| Append while the site has under twice as many indexes as robots | Not built. The sites that most robots have left would not qualify. |
| **Append once a block has changed 32 grants of the site** | No agent was limited. Single enrolments still fill the gaps. |

A site that replaces its whole fleet again and again gets longer proofs, by 32 bytes for each doubling. Appending therefore ends at 32,768 indexes, the size of a robot's grant table.

The reinstatement of 5,000 revoked robots had the same effect, for 0.34 s, and their indexes cannot move. So a gateway remembers each index's deleted grant, and a chunk omits its robot and
key as for a change of zones. A gateway that has skipped the versions with that grant cannot know so. Its chunk then fails, and it asks for whole grants without blaming the source.

## Limits

- Running robots wait for every changed grant below the highest index in use, as after an import into the gaps of a site with 32,768 indexes. For two
  gateways behind 2 Mbit/s, each 1,000 such grants take 0.5 s by their bytes.
- An update over 4 KiB costs a round trip to the nearest replica, and its removal notices wait for the certificate.
- A replica that has restarted since the gateway's version sends every grant.
- A replica that keeps closing its connection costs a handshake each time, which no budget counts.
