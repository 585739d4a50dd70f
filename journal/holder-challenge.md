# Equipment without a network

## Problem

`LeaseVerifier` accepted a copied lease, because a lease is public. With its clock a year slow, it also accepted every expired lease, and
nothing showed that, because current ones passed too. A challenge through the equipment's own agent could be relayed to a distant robot.

## Options

| Option | Copy | Slow clock | Relay | Outcome |
|---|---|---|---|---|
| Refuse a lease from the verifier's future | Passes | Current leases fail, so it is noticed | | Built |
| A signature by the robot | Fails | Passes | Passes | ML-KEM cannot sign, and a second key would change every grant. |
| Encapsulate to the robot's key | Fails | Passes | Passes | Not enough |
| **That, with quorum time for the challenge and the pose under the MAC** | Fails | No clock | Fails | Built |

The cost is a third message, because the grant has only the key's hash, and a response of about 25 kB with ML-DSA. The equipment's
timer runs from the challenge, so the exchange must end within the lease's remaining time. A timer that is 2% slow is allowed for.

The agent decapsulates a ciphertext that the requester chose. It reveals only a MAC under a key with its own domain, so the ciphertext of a
session or a pair key gains nothing.

Equipment with a network needs no new call: it matches the body at its door with `check_detections`. It has no zones, so its own pose never
makes anything trusted.
