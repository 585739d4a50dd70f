# Gateway sessions

## Problem

Gateways limited replies by IP address. 24 agents behind one address renewed normally until 30 other robots were revoked, and were
still slow 90 s later: their retries used up the shared limit. The setting that lifted it also lifted it for a flooding robot.

## Options

| Option | Why not |
|---|---|
| Limit by address and port | A flooder uses many ports. |
| Limit by the robot ID in the request | Anybody can use up another robot's limit. |
| A new handshake | An older gateway would ignore it, which looks like loss, and reports would need a second one. |
| **The report key's handshake, and an authenticated envelope** | Chosen. A high bit in the welcome's sequence number announces support in the same datagram. |

## Decisions

- **A hello has no rate limit and needs no cookie.** Any limit by address would let a flooder keep its neighbours from opening sessions.
- **A session is never a precondition.** The first request leaves plain beside the hello, so boot takes no longer and every combination of
  versions works without negotiation.
- **One replay window for each address.** With one for each session, a cloned disk image would have locked out the original.
- **Sessions with all gateways.** That costs one frame in 4 s, and lets any gateway relay to or locate any robot.
- **Grants follow the lease update in the same object.** A separate request would leave a round trip of distrust for each changed
  neighbour: by arithmetic 0.25% in `zone-closure`, against a target of 0.01%.

## Gains

| Change | Before | After |
|---|---|---|
| Limits by robot | 24 agents stay slow | 200 real agents behind NAT, or at one address with a flooder: 0% degraded through an incident |
| Grants from the gateway | `zone-closure` 9 to 16% in version 0.1 | 0.000% in virtual time. The airtime budget arrived in between. |
| No hints in an incident or after a stall | 22% of the channel in the burst of `dense`, 40% after `stall` | Only the first two versions are hinted |

## Cost

With the first version, a saturated core served 75,000 to 86,000 unchanged renewals a second, 0.50 to 0.66 of the bare server, where version 0.1
served 124,000 to 141,000. The guess had been that the tag would dominate. It was 3% of the profile; cache misses in the session, source and
grant tables were 11%. The benchmark also spread each session over five addresses, which no real robot does.
[The performance page](../docs/performance/gateway.md) has the figures with one address each and without the grant lookups.

## Not solved

A stranger who knows the ID of an enrolled robot that is switched off can pose as an older agent, and then look up addresses. Leases stay
readable without a session, because lifts and older agents fetch them that way.
