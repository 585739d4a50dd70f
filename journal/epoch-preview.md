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
