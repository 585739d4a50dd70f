# Following moves, gateway changes and epochs without a restart

**Problem.** A move to another site, a new gateway and a restore each needed a shell on every robot. A rotation of the
replicas' keys made every lift deny entry, a copied lease opened any lift, and two agents with one key went unreported.

## Gateway addresses

| Option | Result |
|---|---|
| All sites in each configuration file | Misses later sites and gateways. |
| Unsigned redirects, checked by fetching a lease | A faulty gateway can list eight of its own addresses, serve valid leases from them, and then stop. |
| Addresses in the site header | Changes a released format, and tells a robot nothing about other sites. |
| **A directory that a quorum signs** | 12 kB for each robot and change, and four small frames every 20 s |

The agent does this on a socket of its own and outside the robot core, so the simulator's airtime does not include it: by
arithmetic 0.2 frames per robot-second, beside about 7. An outage adds no lookups for its first 4 s, so a 3 s stall causes none.

A change of site or cluster replaces the whole core, with the pair keys and contacts carried over. Resetting the site in
place would have to find every cached header, proof and session, and one that was missed would be a wrong verdict.

## Lifts and chargers

| Option | Result |
|---|---|
| A library that fetches epochs and time, with its own ML-KEM challenge | Needs no enrolment, but adds a second key proof protocol, and learns of an epoch only at the next request. |
| An agent on the lift, and `check_peer` | Wrong: an impostor names a robot that is running elsewhere, and that robot's agent answers the key proof. |
| **An agent on the lift, and a message authenticator over the lift's nonce** | No new protocol. The robot's application must take part, so naming a robot is not enough. |

## Cloned keys

Two source addresses are no evidence: roaming, NAT rebinding and a second interface all alternate addresses. Session
sequence numbers of two clones advance at the same rate and can interleave without a regression. A random instance ID
under the session's tag separates the cases. The first version kept a stopped clone as evidence against the survivor
for ever; now each sighting of a newer instance counts once.
