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
