"""Delays the datagrams between the agents and both gateways of `gateway_harness`."""

import heapq
import itertools
import select
import socket
import threading
import time

from gateway_harness import run_shell

PROXY_IP = "127.0.0.5"
Address = tuple[str, int]


class RadioProxy:
    """Adds half of `round_trip_s` in each direction, and drops nothing."""

    def __init__(self) -> None:
        self.round_trip_s = 0.0
        self.listeners = {self.bind_socket(port): port for port in (7500, 7501)}
        run_shell(
            "nft 'add table ip radio; "
            "add chain ip radio output { type nat hook output priority -100; }; "
            f"add rule ip radio output ip saddr != {PROXY_IP} udp dport {{ 7500, 7501 }} "
            f"dnat to {PROXY_IP}'"
        )
        threading.Thread(target=self.forward_datagrams, daemon=True).start()

    @staticmethod
    def bind_socket(port: int) -> socket.socket:
        result = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        result.bind((PROXY_IP, port))
        return result

    def forward_datagrams(self) -> None:
        upstreams: dict[tuple[socket.socket, Address], socket.socket] = {}
        routes: dict[socket.socket, tuple[socket.socket, Address]] = {}
        queue: list[tuple[float, int, socket.socket, bytes, Address]] = []
        sequence = itertools.count()
        while True:
            timeout_s = max(0.0, queue[0][0] - time.monotonic()) if queue else None
            for receiver in select.select([*self.listeners, *routes], [], [], timeout_s)[0]:
                payload, source = receiver.recvfrom(2048)
                if receiver in routes:
                    sender, destination = routes[receiver]
                else:
                    route = (receiver, source)
                    if route not in upstreams:
                        upstreams[route] = self.bind_socket(0)
                        routes[upstreams[route]] = route
                    sender, destination = upstreams[route], ("127.0.0.1", self.listeners[receiver])
                send_time = time.monotonic() + self.round_trip_s / 2
                heapq.heappush(queue, (send_time, next(sequence), sender, payload, destination))
            while queue and queue[0][0] <= time.monotonic():
                _, _, sender, payload, destination = heapq.heappop(queue)
                sender.sendto(payload, destination)
