# One signature for many receipts

## Problem

The attester signed each receipt, which limited it to 8,300 decisions a second on an idle core. At 10,000, a client would also receive 175 MB/s
of signatures and verify at least 50,000 a second.

## Options

| Design | Replica signs | Bytes for each receipt | Against |
|---|---|--:|---|
| One root for a block; each receipt has the signature and a proof | Once a block | 2,900 | A late request needs the block's tree again. Not built. |
| **One root for a connection's due records; the client builds the tree** | Once for each connection and block | 100 | Clients with one decision each gain nothing, but each already costs a TLS handshake |

The root of one record is its hash, so a single receipt keeps its statement and encoding, and stored archives verify unchanged.

| How a replica knows that a client reads batches | Result |
|---|---|
| A new request type | A released replica closes the connection |
| The rules version | Released clients lose their receipts once it is active |
| **Request IDs from 2^63** | Released clients count from 0, and released replicas only copy the ID |

## Result

1,024 receipts, three alternating runs on a busy machine, per receipt:

| | Sign and encode (us) | Decode and verify (us) | Bytes |
|---|---|---|--:|
| Single | 191, 175, 185 | 55, 52, 43 | 2,525 |
| Batch | 1.2, 0.7, 0.6 | 7.8, 3.9, 3.1 | 100 |

Signing 10,000 receipts a second now takes about 1% of the attester. What remains is one signature for each changed site with a gateway: 1,000 sites
that all change in each of four blocks a second would take most of its thread. That case was not run.
