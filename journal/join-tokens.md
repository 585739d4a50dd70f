# Join tokens

**Problem.** In a trial with 16 real agents, each robot needed a trust bundle copied to it and a key hash carried back by
hand. That does not extend to 4,000 robots.

## How a request is authenticated

Sizes and times in this table are arithmetic, for 4,000 robots with 16-character IDs on one gateway.

| Option | List size | At 2 Mbit/s | Drawback |
|---|--:|--:|---|
| Bearer secret, checked by the gateway | 0.3 MB | 1.4 s | The gateway learns the secret and can substitute keys. |
| HMAC, secret in the registry | 0.4 MB | 1.6 s | One Byzantine replica discloses the secret. |
| ML-DSA key in the token, public key in the registry | 10 MB | 40 s | Three datagrams for each request, and reassembly for unauthenticated senders |
| **HMAC, hash of the secret in the registry** | 0.4 MB | 1.6 s | The approver needs the secret. |

Signatures were the first plan, because any operator could verify them. They miss the 10 s target on a thin uplink. To
keep the console usable without files, the creator derives the secret from a registered salt and the operator's key.

## Where the terms live

A signed token file alone would need no replicated state, but two operators could each use the whole count, and a
revocation would be local. Counting robots by a label fails once a robot is relabelled or retired. So the registry holds
the terms, and an approval is one command that holds ordinary enrolments: history, audit and receipts needed no change.

## Conflicts

"First request wins" lets a gateway, or a thief who is faster than the delivery, choose the key. Gateways therefore keep
all requests, and the operator's client refuses to choose.

## Measurement

`measure_approval_of_large_deliveries` times `qlease robot approve` against seven replicas and two gateways on loopback.
They shared four cores of a busy machine. One robot ran a real agent, and had its lease when the command returned. The others only
sent their requests, so this omits the load of their first renewals. Three runs of a release build:

| Waiting robots | Run 1 | Run 2 | Run 3 |
|--:|--:|--:|--:|
| 4,000 | 1.00 s | 1.02 s | 0.97 s |
| 40,000 | 3.13 s | 2.60 s | 2.29 s |

The receipt delay is 0.7 s of each.

## Size of the agent

The stripped `qlease-agent` reached 7.83 MB with this and the planner's interface, against a limit of 8 MB. Optimizing its
command-line, TOML and regular expression crates for size gained less than expected: it is 7.78 MB, with some further features.
By symbol size, C code, mostly AWS-LC, is 2.5 MB of it, including unused ciphers and curves, so that is where to look next.
