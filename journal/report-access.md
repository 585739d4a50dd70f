# Who may read a gateway's reports

## Problem

A gateway cached the operators' keys, and removed one only when three replicas omitted it. An answer had no age. So a removed key kept reading
contacts at a gateway that reached fewer than three replicas, and also at one that reached three of which one lagged: in a run, for the 30 s that it was watched.

## Options

| Option | Result |
|---|---|
| The operator presents a credential that five replicas signed | Planned, and not built. Operators must see modes in an outage, when nobody can get a credential, so the gateway needs its key list anyway. Gateways also read each other every 5 s: at 2,000 gateways that is 400 more signatures a second on each replica, and 12 kB on an uplink for each. An expiry needs a correct clock at the gateway, and a challenge another round trip. |
| Add heights to the answers | A Byzantine replica chooses its height, and an isolated gateway gets none. |
| Count only answers to recent requests, and require five | Chosen. The pinned TLS connections already authenticate the answers, so the argument is that of the credential: five confirmations meet the five receipts of a removal in a correct replica. No message changed, so it works beside replicas of 0.4.0. |

The credential would do one thing more: give contacts at an isolated gateway to an operator who reaches both it and five replicas.

## Modes in an outage

A key that was confirmed keeps modes and counts until one replica omits it. The earlier rule of three omissions let one lagging replica keep a
key. The price is that a Byzantine replica can hide the modes while no quorum answers.

A replica that lacks the addition omits the key too. At first an omission counted only after the same replica had listed the key, so a replica's first answer proved
nothing, and five lagging ones could make a key known again. Each list now has its log sequence, and an omission counts from the least sequence of the confirmation on.
A false sequence can only hide modes. The lists also have the time until each key's end, which an isolated gateway enforces on its monotonic clock.

What remains is [impossible to fix](bugs/isolated-gateway-keeps-removed-operator.md).
