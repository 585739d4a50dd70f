# Limited keys

## Problem

One automatic key revoked 500 robots in a second, and a contractor of one site exported every site's log.

## Hourly limit

| Question | Choice | Why not the other |
|---|---|---|
| What counts | Each robot whose grant loses anything, by the function that makes removal sets | A list of actions missed moves within a site and earlier ends. |
| Entries or robots | Distinct robots in a sliding hour | A detector that repeats itself would use up its limit on one robot. A token bucket allows twice the limit in an hour. |
| Above the limit | Further entries are rejected, in the log | A refusal of the whole decision leaves no record, so a faulty replica could apply it an hour later. |
| An earlier end | Refused | Twenty ends an hour for a week could all name one instant. |
| Gateway addresses | Refused | One decision strands a site. |
| Administrators | No hourly limit | They can add a key without one. |

An import enrols a revoked row and revokes it in one decision. Refusing that revocation would leave the robot active, so it does not count.

## Ends of keys

The first plan recorded an ended signer's decision as rejected. A faulty proposer with a stolen, ended key could then swap one approval for that key's,
and use up the digest of the change that removes it. So such a decision is skipped, like one of a removed key. The mempool drops it by the
replica's clock, or it would become overdue and stop its site's leases (R8).

## Readable sites

A client verifies the log by its hash chain, which no part of it satisfies. Hashes for each entry's parts would have changed every stored log. So
replicas answer a limited key with the readable parts, and the client needs equal ones from a quorum. That costs seven copies in place of one.

Filtering a search's result afterwards was wrong: with a limit of one match, the position at which it stopped showed whether a hidden reason had a text. The
replica now matches the readable part. A match still counts towards the 8 MiB that one query examines, so that many hidden matches can be noticed.

Reporting other sites' robots as unknown would have made a revocation say "mistyped", and hidden duplicates between cells. A look-up by ID first kept status, version and site ID, so a
contractor could watch another site's revocations. Now every robot of another site has one constant record, and every change of it one outcome, which precedes all other checks.

Two things stay visible because commands need them. An ID without a robot keeps its record: an enrolment needs its version, and a revocation follows its departure.
A site's list of former robots keeps their status, version and labels, by which a proxy ends the pause of a vehicle that has left.
