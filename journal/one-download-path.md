# One download path

## Problem

The gateway directory and the zone table each had a chunk protocol and a fetch loop that no simulation ran. A site's map, of up to 128 KiB, needed a third.

## On the radio

All three are now objects of the radio protocol, with its fragments and summary.

| Option | Outcome |
|---|---|
| Padded requests without a cookie, as the zone table had | They double the airtime of a map. |
| Requests outside the session | Robots behind NAT share 50 datagrams a second, so 500 zone tables would take 100 s. Only the directory, which a robot of another site needs, travels so. |
| The lease's transfer, which selects all fragments | 80 robots would queue 8,800 frames at once. |
| **Four fragments for each request, in the session** | The gateway keeps 40 datagrams of a robot's burst for its renewals. |

After twelve fragments, a robot pauses for the square of the round trip over 10 ms. By arithmetic, 80 robots on a tenth of the radio then keep a queue of about
70 ms. A pause in proportion to the round trip would have to be 15 round trips for that, also on an idle radio. This was not simulated: simulated robots download no map.

The first version measured the round trip from a request's first transmission. Each lost reply then caused a pause of 2 s, and the largest zone table did not pass a lossy link.

## From the replicas

`QuorumFetch` has one request for each replica, on the pooled connection, and runs in the deterministic simulation. That now requires every gateway to serve a valid
zone table at its end. The gateway fetches the table at its start, so an agent needs no request before its first lease.

The epoch changes from before a gateway's bundle had their own loop at first. It hedged by the progress of partial responses of 300 kB, which `QuorumFetch` does not see.
Requesting one change at a time made that unnecessary, because a needless hedge then costs 37 kB. It adds a round trip for each change, and the simulation now restarts half of its
gateways with their newest bundle, so that robots cause this fetch.

## A tolerance that stays

A gateway allows two early restarts of a chain, which was written for version 0.2. Without it, `replicas_that_sign_at_every_step_cause_no_downloads` failed:
robots downloaded the attestations of both suspended replicas.
