# Diagnosis runs the code that it describes

## Problem

`status`, `doctor` and `config validate` had checks of their own, and these disagreed with the product. A status
request had 1.5 s whatever `--timeout` said. A TLS handshake and a request take two round trips after the TCP
connection, so a round trip of 1 s, a name server timeout or a dead first address gave "no quorum" while reads worked.
So did an unregistered key. An agent passed `doctor` without any packet being sent.

## How long to wait

| Option | Result |
|---|---|
| Always 1.5 s | False alarms, as above |
| Always the whole timeout | Correct, but one stopped replica adds 10 s to every `status` and `robot explain` |
| Stop at the first connection error | A lost SYN or one failed lookup is again a false alarm |
| **The whole timeout, except after a refused connection** | Chosen. A refusal shows that no replica listens, and ends the wait after 1.5 s. |

Only the first and the last were built. Callers that need only the quorum, such as `robot explain`, give the remaining
replicas as long again as the quorum took, so a Byzantine replica cannot hold them for the whole timeout.

## Servers have no operator key

A plain TCP connection counted the name lookup as round-trip time, and accepted any server. A host's `doctor` now uses
the operator client with a temporary key. The replicas refuse that key, but the refusal comes from an authenticated
replica after one round trip. The same request to the replica's own port tells it from another program on that port.

A gateway's status response names no site, so an operator's `doctor` compares its version with the registry's. That
misses a gateway under the wrong site while both sites have the same version. `doctor` on a gateway or robot asks for a
lease, and has no such gap.

## The runbook's test

The tests take their commands from the page and run them in a pseudoterminal, as an operator does. Each step names
the passage that it covers and its number of sentences, so a new section, row, sentence or command fails until a step
covers it. A reworded sentence is not detected; a hash of the page would detect it, but would be updated without thought.

A full disk is a small tmpfs. No namespace isolates the wall clock, so the replica with the wrong clock runs inside the
test process. A consensus stall with five ready replicas is not staged: the test breaks a link between two replicas and
checks that the page's command names it.
