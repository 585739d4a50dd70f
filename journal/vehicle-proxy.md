# A proxy for vehicles without an agent

## Problem

With two thirds of a fleet closed to an agent, the other robots lost 43 to 83% of their travel time, because no detection of such a vehicle
matched. The Python bridge could only pause. The proxy runs one robot core for each vehicle, and replaces the bridge.

## Dating a position

P6 needs the time of a position to within tens of milliseconds, and a vehicle's clock may show anything.

| Option | Outcome |
|---|---|
| The timestamp | A clock that is ahead hides an equal delay. It remains for MassRobotics, which has no way to ask. |
| The arrival | A queue in the vehicle or the broker makes an old position look new. |
| The least observed difference between the two | Finds a delay that begins, but not one that was always there. |
| **A `stateRequest` with a random ID** | The state that lists it was created after the request left, which bounds the offset. The arrival is the other end. |

The price is one action in the vehicle's state every two to eight minutes, from a drift bound of 200 ppm. The 500 ppm of agents would need one a minute.
A forward step of the clock that coincides with an equal delay goes unnoticed until the second next request.

The interval's width could have been added to the position's sigma, where the gate multiplies it by 5 / 1.8. Instead the proxy stamps the interval's end and
adds its width to each [echo](pose-clock.md). The receiver's matcher then takes its exact worst case, and the wire format is unchanged.

## Keys and the standby

Each vehicle's key derives from one secret and its robot ID, so a standby needs one file that never changes. Pair keys are exchanged again after a takeover.
An ID that was released cannot join again with that key; enrol the vehicle under another ID with the two labels.

Two cores with one key corrupt nothing: each has its own random seed, and gateways keep a replay window for each address. But deliveries go to the last
address, so both would lose them. A lock file needs a common disk, and the replicas may be across a WAN. The broker is already needed by both and orders
their messages, so the election uses it (`crates/proxy/vehicle/src/election.rs`). Pauses do not depend on it.

## One vehicle must not affect another

All vehicles share one TCP stream, and a wildcard subscription cannot exclude one of them. So each has its own subscriptions, which a flood ends for 10 s, and
a second session finds new vehicles with wildcards for 0.3 s in every 2.2. MQTT 5 makes the broker discard a message over 4 MiB. With MQTT 3.1.1, rumqttc would
end the session at such a message, so that fallback accepts any size.

## What changed from the bridge

- It reads the registry in its own process, so `qlease robot watch` is gone, with the test that its child restarts. The other half of that test, following a new
  cluster, remains.
- After a rejected client ID the bridge exited, because Paho's thread died. The proxy reconnects.
- rumqttc allows no keepalive under 5 s, against 4 s before.
- rustls refuses a server certificate that is marked as an authority, which `openssl req -x509` does. The proxy accepts one that is itself in `--ca-file`.
  OpenSSL would have matched the bridge exactly, but every build of the workspace would need its headers.
