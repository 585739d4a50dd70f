# A proxy for vehicles without an agent

## Problem

With two thirds of a fleet closed to an agent, the other robots lost 43 to 83% of their travel time, because no detection of such a vehicle
matched. The Python bridge could only pause. The proxy runs one robot core for each vehicle, and replaces the bridge.

## Dating a position

P6 needs the time of a position to within tens of milliseconds, and a vehicle's clock may show anything.

| Option | Outcome |
|---|---|
| The timestamp | A clock that is ahead hides an equal delay. An operator can choose it with `clock_error_ms`. |
| The arrival | A queue in the vehicle or the broker makes an old position look new. |
| The least observed difference between the two | Finds a delay that begins, but not one that was always there. |
| **A `stateRequest` with a random ID** | The state that lists it was created after the request left, which bounds the offset. The arrival is the other end. |

The price is one action in the vehicle's state every two to eight minutes, from a drift bound of 200 ppm. The 500 ppm of agents would need one a minute.
A forward step of the clock that coincides with an equal delay first [went unnoticed](bugs/proxy-clock-step-hides-delay.md) for minutes. Now a gap between timestamps
that exceeds their decaying maximum by 300 ms causes a request. A fixed threshold would cause one for each position of a 1 Hz vehicle.

The interval's width could have been added to the position's sigma, where the gate multiplies it by 5 / 1.8. Instead the proxy stamps the interval's end and
adds its width to each [echo](pose-clock.md). The receiver's matcher then takes its exact worst case, and the wire format is unchanged.

## Keys and the standby

Each vehicle's key derives from one secret and its robot ID, so a standby needs one file that never changes. Pair keys are exchanged again after a takeover.
An ID that was released cannot join again with that key; enrol the vehicle under another ID with the two labels.

Two cores with one key corrupt nothing: each has its own random seed, and gateways keep a replay window for each address. But deliveries go to the last
address, so both would lose them. A lock file needs a common disk, and the replicas may be across a WAN. The broker is already needed by both and orders
their messages, so the election uses it (`crates/proxy/vehicle/src/election.rs`). Pauses do not depend on it.
A proxy [without a gateway](bugs/proxy-without-gateways-keeps-claim.md) yields to one that has one.

## One vehicle must not affect another

All vehicles share one TCP stream, and a wildcard subscription cannot exclude one of them. So each has its own subscriptions, which a flood ends for 10 s, and
a second session finds new vehicles with wildcards for 0.3 s in every 2.2. MQTT 5 makes the broker discard a message over 2 MiB. With MQTT 3.1.1, rumqttc would
end the session at such a message, so that fallback accepts any size.

The first version still failed this. Under a flood of 1.5 MB messages, 0.7, 7 and 25% of all detections were untrusted in three runs. Two causes were likely, and
were removed together: the scans received the flood, and heartbeats waited behind 2,000 advisory limits a second at a broker that the flood had slowed. With a limit of 16 KiB for
scans and a third session for those limits, it is 0.06 to 0.07%, of which the flooding vehicle is 0.05.

## Where the time goes

This is a profile of 600 vehicles on shared cores, at 670 µs for each vehicle-second. At 2,000 on idle cores it is 500 µs, because fewer wake-ups are needed.

| Part | Share, % |
|---|--:|
| The threads of the cores: three syncs a second, and a key exchange every 2.7 s | 66 |
| The broker's thread: six messages in, about one out, and a pass over all vehicles every 50 ms | 34 |
| Of both, the kernel | 41 |
| Of that, switching to a woken thread | 18 |

A robot core alone needs about 240 µs a second in the simulator, so batching the sockets could at most halve the total. The target has a factor of two in hand, so
each vehicle keeps its own task and port. Cores share the trust bundle, the map and the gateways' addresses. They hold no grant table, whose copies would take 1 GB.

| Takeover until 99% of the trust is back | Vehicles | Seconds |
|---|--:|--:|
| Claims of 800 ms | 300; 600 | 2.6; 2.7 |
| Claims of 550 ms, no spread start, and a first sync within the pose period instead of 1 s | 2,000 | 2.8 to 3.0 |
| Each signature verified once for all cores, and the third session | 2,000 | 2.5 to 2.6 |

A later commit took 2.7 and 2.9 s, in two runs that shared one machine. The changes within a row were not measured apart. About 0.6 s is the election and 0.7 s the two periods that date a first pose. The rest is sessions, leases and
8,000 key exchanges. The guess that a changing site would need shared verification was wrong: one change a second added only 0.1 cores without it.

A proxy that became active again first resumed its old cores, and gateways reported their keys as cloned. It now starts new ones after any foreign claim or new session.

Two proxied vehicles need no proofs from each other. Their poses have a neighbour radius of 0, and gateways introduce no two of those.

| Simulated aisles with 67% proxied, one seed of 30 s | Limited, % |
|---|--:|
| 10, 5, 2 and 1 positions a second | 0.05; 0.18 to 0.28 (ten seeds); 2.6; 11 |
| Broker delay of 25 ms; 50 ms, instead of 5 | 0.53; 0.95 |
| 30% proxied | 0.12 |
| The grid, with 67%; 30% | 0.11; 0.07 |

## MassRobotics

The standard prescribes WebSocket, at most one report a second, and no authentication. A password table in the proxy would duplicate the broker's, and a standby would
miss the reports. So the proxy opens a broker session with each vehicle's own credentials and republishes. The standard's repository has no licence, so its schema is not
copied here. The tests take its path from `MASSROBOTICS_SCHEMA_FILE`, and pass with that of commit f9357a42. The lists of PyPI, npm and Debian show no package of its makers, so CI does not use it.

The repository has no copy of VDA 5050's schemas either. The tests read those of 2.1.0 from vda5050-sdk, and use the validators of vda-5050-lib for 3.0. That library's virtual robot validates 2.0.

No message of that standard answers the proxy, so nothing tells a delay from a clock that is behind.

| Option | Outcome |
|---|---|
| Assume 20 ms | Lost: [a clock that is ahead hid a delay](bugs/proxy-trusts-massrobotics-clock.md). |
| WebSocket pings | Not built. A pong has no timestamp, and a library sends it ahead of the reports that wait in the vehicle. Reports that come by MQTT have none. |
| **Vouch only with a declared `clock_error_ms`** | Chosen. Such a vehicle needs an entry for its `planarDatum` anyway. |

## Ended grants

No block marks an end, and the proxy never lifts a pause, so a wrong one stops a vehicle until a person resumes it.

| Source of the end | Outcome |
|---|---|
| The proxy's clock | A wrong clock would pause every vehicle that has an end. |
| The robot core's verdict | A standby, a silent vehicle and a robot with an agent have no running core. |
| **The median of a quorum's clocks** | Chosen. It is read every 10 s while an end is pending, and when that is due. |

The proxy then catches up with the log before it pauses, because an extension may have committed while it was cut off.

## What changed from the bridge

- It reads the registry in its own process, so `qlease robot watch` is gone, with the test that its child restarts. The other half of that test, following a new
  cluster, remains.
- After a rejected client ID the bridge exited, because Paho's thread died. The proxy reconnects.
- It reads the log's head every 250 ms instead of 500, and every 25 ms for a moment after gateways withdraw a vehicle's lease.
- rumqttc allows no keepalive under 5 s, against 4 s before.
- rustls refuses a server certificate that is marked as an authority, which `openssl req -x509` does. The proxy accepts one that is itself in `--ca-file`.
  OpenSSL would have matched the bridge exactly, but every build of the workspace would need its headers.
