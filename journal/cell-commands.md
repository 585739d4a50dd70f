# One command line for all cells

## Problem

With a cluster in each warehouse, an operator who knows only a robot's ID must still revoke it in seconds, while any number of cells are cut
off. No success may be reported that a silent cell could contradict, and a list of IDs must mean what it means in one cluster.

## Design

`Fleet` holds one client for each cell, and a single cluster is a fleet of one. The command line and the console both use it.

| Question | Rejected | Chosen |
|---|---|---|
| Reading a list of IDs | Planning in each cell and merging. Each cell then calls the others' robots unknown, blocks them, and finds the list ambiguous. | One reading over the union of cells. Checks such as bulk retirement and mixed revocations also run on the union. |
| Waiting for a silent cell | The 2 s of a revocation's read, which misses 1.5 s for a local revocation | 200 ms after the last answer, once every ID is a robot somewhere. An unknown ID or a selector still waits 2 s. |
| A cell that missed the preview | Saving the request, and planning it later. That needs a second guard against undoing a reinstatement. | It gets the signed, unverified revocation that a cluster without a quorum gets, with the existing guard. A read drops it if the cell has none of the robots, so a slow cell's log stays clean. |
| `a-1 not b-1` with a silent cell | The rule without a quorum, which takes every argument for an ID. One of 64 cells is often down. | A word without a digit is an ID only if no argument is a known robot. |
| Removing an operator | Signing at delivery, which cannot work with two approvals | A removal that names no configuration version. Its refusal for too few approvals is then not final, so the client compares the threshold itself. |
| Finding a key in other cells | Listing all used keys: 32 bytes for each, from every replica | A query for given keys |
| Connections | Two to each replica at the start: 896 for 64 cells | Each opens at its first request |

With 64 cells on one machine, a revocation by ID is acknowledged in 1.01 s, and in 0.88 s with `--cell`, so asking every cell costs 0.13 s.
One silent cell makes it 1.20 s and 63 make it 1.13 s. The 2 s wait would have given about 3 s; that was not measured.

## Wrong guesses

The tests of the first version found two faults of `--block-unknown`. After one returning cell had blocked an ID, the others took it for
known and did not block it. And while a cell was silent, the answering ones reported its robots as not enrolled; the property test found
that at its second seed. The console's burst test found a third: a plan kept the clients with the preview's 2 s timeout, so a verified
revocation ignored `--timeout`.

## Selectors for a silent cell

Only that cell can resolve a selector, so no decision can be signed. A decision with a selector would have put label matching into the replicas, and
the last known robots would miss the newer ones. Instead the request is saved, with the last sequence that the key has seen there. When the cell answers,
it becomes an ordinary saved change with that baseline, so a robot that was reinstated on site needs a confirmation.

A retirement was at first not saved, because it cannot be undone and has no preview. That left an active robot trusted until somebody repeated the command.
It is now saved, and applies only where the same request would have without the outage. It names each of these, and leaves it unchanged:

- An active robot, unless the request had exactly one ID.
- A second robot with an ID that another cell has already retired. Two cells that are both silent each retire theirs.
- A robot that a selector without IDs matches, and that has changed since the key's last read. Otherwise `--status revoked` would retire a robot that was revoked on site for an hour.
- A robot that was enrolled since the key's last read, [until `resend` is confirmed](bugs/saved-retirement-retires-later-robot.md).

## Limits

- `--site` takes a silent cell not to have the site, unless the configuration lists its gateways there. `site create` refuses a name that
  another cell has, and `doctor` reports one.
- The guard of a saved revocation starts at the last decision that the key has seen in that cell, so it can ask about earlier trust.
