"""Makes one real agent a flooding robot.

The agent's gateway addresses lead to this process, which forwards its traffic and also repeats its
latest datagram. The flood therefore has that robot's valid credentials.
"""

import select
import socket
import sys
import time

from agents.network import GATEWAY_ADDRESSES

# Each interval repeats one datagram to each gateway.
INTERVAL_S = 0.001
DATAGRAM_BYTES_MAX = 1200


def run_flood(host: str) -> None:
    gateways = {socket.socket(type=socket.SOCK_DGRAM): address for address in GATEWAY_ADDRESSES}
    for proxy, (_, port) in gateways.items():
        proxy.bind((host, port))
    latest: dict[socket.socket, tuple[bytes, tuple[str, int]]] = {}
    next_send_s = time.monotonic()
    while True:
        timeout_s = max(0, next_send_s - time.monotonic())
        for proxy in select.select(list(gateways), [], [], timeout_s)[0]:
            datagram, source = proxy.recvfrom(DATAGRAM_BYTES_MAX)
            if source != gateways[proxy]:
                latest[proxy] = datagram, source
                proxy.sendto(datagram, gateways[proxy])
            elif proxy in latest:
                proxy.sendto(datagram, latest[proxy][1])
        if time.monotonic() >= next_send_s:
            next_send_s += INTERVAL_S
            for proxy, (datagram, _) in latest.items():
                proxy.sendto(datagram, gateways[proxy])


if __name__ == "__main__":
    run_flood(sys.argv[1])
