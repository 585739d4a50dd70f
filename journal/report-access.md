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

## Announcements

An idle gateway polled every 20 s, so it missed a removal from the last 20 s before its uplink failed. These figures are computed, not measured, for 2,000 gateways, two lists each,
and 100 operators, whose list has about 3.5 kB.

| Option | Requests at each replica | On an uplink | Window |
|---|---|---|---|
| Poll every 20 s | 200 a second | 10 kbit/s | 20 s |
| Poll every second, as for a busy reader | 4,000 a second, on the ledger's thread | 200 kbit/s, which is 40% of the smallest uplink | 1 s |
| Poll at each new site version | None | None | Unchanged, because operators are in no site's header |
| Also poll when a replica announces a change (chosen) | 4,000 more for each change | 25 kB for each change | 1.5 round trips |

A replica hashes the count of removed operators and withdrawn gateway keys, and the operators' limits. When the hash changes, it sends `ReadersChanged` with its log sequence to each served
gateway, and later to each new subscription, which covers a feed that was closed meanwhile. The gateway asks that replica alone, while its latest list is older. So a reconnection without a change
costs no request, and a faulty replica causes only its own lists: 4 kB/s, or one other response of up to 160 kB in 20 s. One list now also suffices for an earlier end, as for an omission.

What remains is [impossible to fix](bugs/isolated-gateway-keeps-removed-operator.md).
