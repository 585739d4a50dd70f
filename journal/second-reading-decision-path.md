# Second reading of backpressure, proposals and receipts

A model that did not write this code read it against the threat model and rules R2, R3, R5 and R8. Nothing was reproduced by running it.
It read the mempool, holder reports, compact blocks, the backlog window, the network threads' verification, and receipt batches.
It did not read the client's transport or the block space accounting.

## Findings

| Finding | Consequence |
|---|---|
| The backlog window opens only after 1 s without any commit of its author. | An attacker who controls timing and lets one decision commit each second keeps that author's later removals unread. Their deadline (R8) never starts, so only the sites of the removals already held stop. Reported to the author. |
| Replicas no longer exchange the messages of version 0.1, and the changelog did not say so. | The rolling upgrade test from that version failed on invalid messages. The changelog now has the step. |

## Checked without a finding

- Skipping a signature needs the hash of the whole signed decision, so other approvals under the same digest are verified. Roles are
  still checked at execution, so the result does not depend on a replica's mempool.
- An expanded block must match the signed digest. Expansion on arrival counts against its sender's time quota.
- A false holder report changes only when a decision is proposed. The oldest of each queue is proposed without reports.
- A batch takes only receipts whose delay has passed. The shared verification result is compared with the key, root and signature of each use.
- One test changed its assertion: a replica with another approval now requests one decision and not the whole block. It asserts the exact count, as before.
