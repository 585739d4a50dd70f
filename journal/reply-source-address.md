# The source address of a gateway's replies

## Problem

The deployment guide binds gateways to `0.0.0.0`. Routing then chose the source of each datagram. A robot that used the
host's second address dropped every hint, and got no lease at all through a stateful firewall.

## Options

| Option | Result |
|---|---|
| One socket for each local address | Not built. It must follow address changes, such as a floating address that moves to the host. |
| `IP_PKTINFO` with one `sendmsg` for each reply | Not built. It gives up batching. |
| `IP_PKTINFO` with one `sendmmsg` for each local address in a batch | Chosen. nix's `sendmmsg` shares its control messages, and a host has few addresses, so a stable sort keeps the batches without unsafe code. |

The local address travels with the robot's address through the responder, because hints and time replies leave later
than the request. A socket that is bound to one address requests no control message.

## Cost

`qlease-bench throughput --generator-count 3 --duration-s 2`, development build, alternating runs on a busy host, in
thousands of renewals a second on one core:

| Workload | Bound to 127.0.0.1 | Bound to 0.0.0.0 | Change of the median |
|---|---|---|--:|
| Unchanged | 104, 92, 102, 139, 102, 95 | 94, 93, 95, 89, 93, 97 | -8% |
| Changing | 29.2, 29.2, 31.0, 27.5, 26.4, 23.7 | 25.2, 26.3, 27.4, 26.8, 26.2, 26.3 | -7% |

The first guess was that a wildcard socket is slower by itself. It is not: the previous release, in a release build, made
119, 117 and 114 when bound and 114, 134 and 125 on the wildcard. So the control messages are the probable cost. It was
not profiled. The largest site needs 5,000 renewals a second.
