# Second reading of the radio, the shared console and bulk transfers

**Problem.** Only their authors had checked these parts against the promises and the [threat model](../docs/threat-model.md).
This is a model's second reading, not an outside audit. It found no way to keep a revoked robot trusted.

## Faults

Each was reproduced before its change, and has a test.

| Fault | Change |
|---|---|
| One peer that answered several nonces late filled the median of three samples, so its neighbour paced all key proofs. A gateway did the same in the transfer that a false `NewerEpoch` starts. | A source's repeated sample needs the support of another source. |
| A gateway forwarded a robot's session to the other gateway, became its address there, and withheld the relayed items of both. | A request names its destination. |
| A robot's challenges made its target spend its whole relay limit on answers, so no key exchange step fitted. | A robot handles 25 relayed items a second from each peer. |
| The shipped Caddyfile left the unauthenticated admin API on, which can read the console's token. Only the test turned it off. | `admin off` |
| A paced write polled a reset socket for ever, because the kernel keeps reporting its unsent bytes. | A closed socket ends the wait. |

The first tests of the radio faults passed three times without a fix. A gateway that only forwards is rarely the latest
address, and has to provoke answers. A saturated token bucket still admits small key proofs. An honest sample can
end the pacing by chance, so that test now tries ten delays.

Limiting a source's samples made a robot without neighbours underestimate a long queue and probe before each download,
so that decision uses the unfiltered ones. On one access point in virtual time, with seeds 1 to 3 of `dense`, `slow-radio`
and `crowded`, the limit left degraded time and p99 equal in eight runs. In the ninth, degraded time fell from 0.021% to 0.

## Options for forwarded sessions

| Option | Result |
|---|---|
| The robot drops one of two links with one key. | It cannot tell which one is forwarded. |
| The gateway delivers to each link. | It works behind destination NAT, but duplicates items for a gateway with two addresses, and leaves the rate limit shared. Not built. |
| Requests name their destination. | Chosen. It costs 2 bytes, and does not protect a gateway behind destination NAT. |

## Suspicions that were wrong, by reading

- **A gateway's grant, or a cached subtree, restores a removed grant.** Both pass the removal sets of all later versions.
- **A responder displaces an earlier revocation.** A full list is marked as incomplete, and keeps its entries.
- **A Byzantine replica grows a transfer's memory.** It gets five responses of at most 6 MiB, and cannot send beyond its credit.
- **Two replicas that send slowly block a download.** Three are asked.

## Left as it is

The pacer keeps its two `unsafe` blocks: nix 0.32, rustix 1.1 and socket2 0.6 do not expose `TCP_INFO`.
