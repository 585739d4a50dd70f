# FN-DSA-512 under delegation

## Problem

ML-DSA-44 certificates cost a robot 700 to 1,100 µs of airtime a second more than FN-DSA-512 ones ([one sync a second](sync-exchange.md)), and
a tenth of the radio has 1,250. But FIPS 206 is unpublished. With the suite `fn-dsa-512`, closings and key registrations are FN-DSA signatures,
so the log and every backup depend on one revision of a draft, and whoever breaks it can certify an epoch for good.

## Options

| | Separate delegations | **The delegated key in the bundle** |
|---|---|---|
| What certifies the FN-DSA key | One ML-DSA signature of its replica | The replica's two ML-DSA signatures of its registration, and five ML-DSA closings |
| A robot's first lease | 17 to 23 kB more | Nothing more |
| An epoch change, for each robot | 31 kB and then 17 to 23 kB | 37 kB |
| New state | In feeds, gateways, agents and lease files | None |
| A Byzantine replica | Can delegate any number of keys, each a download | Has one key in an epoch |

Only the second was built; the sizes of the first are arithmetic.

## Decision

An attestation key is an ML-DSA-44 root key followed by an FN-DSA-512 key, both from one seed. A statement's type selects the part that signs it,
and only attestations and clock readings select the second. Stored records hold the FN-DSA key as opaque bytes and no FN-DSA signature. A replica
finds its key file by the root key, so it can still close an epoch if another revision of the library derives another key.

From rules version 5, replicas of an `ml-dsa-44` cluster register keys with both parts too, and a rotation drops the second unless the suite
needs it. So one decision switches either way. A decision that only named the next suite would have needed a second approval for the rotation.
A replica that has registered no such key keeps its ML-DSA key, because otherwise one faulty replica could prevent the switch. Retired keys are
remembered by their root keys, so that adding a delegated key makes none usable again.

The independent verifier in `spec/test-vectors` uses the C implementation of FN-DSA, through `py-fn-dsa`.
