# A key rotation on a tenth of the radio

## Problem

An epoch change has 37 kB, or 9 ms of airtime for each robot. No lease is renewed without it, and a lease has 0.6 to 2.6 s left. The 80 robots of an
access point need over 7 s on a tenth of the channel. A robot also discarded its fragments after 1.5 s, so the site never recovered.

## Options

| Option | Airtime at the rotation, for each robot | Why not |
|---|--:|---|
| Prefetch only the keys | 3.9 ms | The five ML-DSA closings alone exceed two seconds' share. |
| Three closings | 2.7 ms | Three stolen keys would certify an epoch. |
| FN-DSA closings | 1.7 ms | A break of FN-DSA could not be ended by a rotation. |
| Attest in the old epoch during a grace period | None | Old keys would outlive an acknowledged rotation (R11). |
| Accept the next keys on each replica's own signature | 0.9 ms | A replaced replica's next key would count in the new epoch. |
| **Prefetch the keys and sealed closings** | 1.3 ms | |

These are arithmetic, and include the new certificate. Only the last was built.

## Design

Replicas register their next keys long before a rotation, so its bundle is known. Each replica computes its closing for that bundle, and sends it
to gateways encrypted under the closing's own hash. Without the private key that reveals nothing. After the real closing, a gateway computes the
hash, which is all that a robot lacks. The robot then verifies an ordinary epoch change, so no rule of trust changed.

The two closings must be equal, also across a restart. So closings use the deterministic variant of ML-DSA, from the `ml-dsa` crate, because AWS-LC has only the
randomized one. A stored closing would have been one more secret file to erase.

Agents download the preview of 42 kB at their own phase of 20 minutes, and store it. Simulated robots with cached state start with it. A download of a whole
change now keeps its fragments for 60 s.

## Limits

- A replacement, a change of the suite and a rotation within 20 minutes of the last have no preview. Nor have the suites `ml-dsa-65` and `fn-dsa-512`.
- A preview cannot be verified. A Byzantine replica's false closing costs each robot 2.4 kB. One that registers another key just before the rotation, or a
  gateway that lies, costs the whole download.

## Measurements

`scenarios/radio/rotation.toml` runs in real time, here on a machine whose load was up to four times its cores. The table has the share of the 17 s after
the change without a lease. The rows are of different commits, and the first two precede admission.

| Change | Robots | Without a lease, % | Afterwards |
|---|---|---|---|
| Rotation, two neighbours | No preview | 83, 85 | No recovery in 27 s |
| The same | Preview | 36, 56 | Recovering |
| Rotation, with admission | Preview | 0, 0.12, 2.4, 4.0, 10, 14 | Recovered |
| The same | No polls after a refusal of the epoch | **0.03, 2.7, 4.8, 5.0** | Recovered, with up to 76% of the 17 s degraded |
| Replacement | Usual retries | 87 | No recovery in 27 s |
| The same | Retries after 0.7 to 1.4 s, and no second copy for 20 s | 73, 74 | Leases return after about 13 s |

On 15% of the channel, with two neighbours, a rotation cost each robot about 750 µs within two seconds, and no lease. On 10%, a steady load of 850 µs/s
leaves too little room for that, so **the goal is missed**. About 500 µs of it are two exchanges: one for the keys, and the repeated request for the lease.
A robot could name its preview in each sync, and get the keys and the new certificate in one reply.

A first run of the replacement also had two Byzantine replicas, and so no quorum. That looked like the same collapse.

## Outlines

The preview also has the next keys of the six replicas that a replacement keeps. So the gateway's first reply now has an 8-byte hash of each key of the new bundle, and
the robot asks for the keys and closings that it lacks: 16 kB instead of 37. A rotation's reply grew by 100 bytes.

| Seed 1, on a loaded machine | Without a lease, % of 17 s |
|---|--:|
| Rotation, with [large fragments](lease-update-size.md#large-fragments) | 0 |
| Replacement, with large fragments | 67 |
| Replacement, with the outline | 45 |

That is 7.6 s, and the bytes of 80 robots need 3.7 s. In the first 3 s, retries took two thirds of the channel. No download after the decision can keep the
leases, because the five closings alone need 2.3 s. That would take a preview of the replacement, which operators would have to announce 20 minutes ahead.
