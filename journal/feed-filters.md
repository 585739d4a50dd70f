# Letting a gateway filter its feeds

## Problem

Two bugs needed a replica to send less. A [gateway's restart](bugs/gateway-restart-fills-uplink.md) filled an uplink of 0.5 Mbit/s, and a
[resumed replica](bugs/resumed-replica-suspended-after-gateway-restart.md) replayed versions that the gateway had.
A packet trace of two gateways on that uplink, which carries 62 kB/s:

| Traffic | Before | Throttled |
|---|--:|--:|
| Chain values | 54 kB/s | 15 kB/s |
| Queue 10 s after the restart | 63 kB, full | Empty between decisions |

## Design

One request, `SetFilter`, names the gateway's certified version and whether its uplink is congested. A filter only omits messages, as the
network can, so no safety rule depends on it. The certified version is never ahead of what a lease needs.

Throttling starts at a queue of 300 ms, where renewals already miss P5. All replicas keep the same ticks, because a lease is as old as the
oldest of its five values. A starting gateway has not seen the idle link, so it also throttles while its first snapshot arrives slowly.

A replica of 0.3.0 closes a connection at an unknown request. ALPN therefore negotiates the version, and the gateway sends no filter on
`qlease-feed/1`. Both mixed pairs ran with the released programs.

## What remains

At 0.5 Mbit/s one version takes 0.7 s, so renewals miss 300 ms after each decision, and the gap returns feeds to TCP until their next probe.
