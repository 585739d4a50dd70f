"""Proxies on loopback, which end with their sandbox."""

import heapq
import itertools
import random
import select
import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress

from .process import run_command
from .sandbox import Sandbox

Address = tuple[str, int]


def start_thread(function: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=function, args=arguments, daemon=True).start()


class TcpProxy:
    """Forwards `address` to `target_port`. A subclass can override `filter_bytes`."""

    def __init__(self, sandbox: Sandbox, target_port: int) -> None:
        self.target_port = target_port
        self.is_connected = True
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.sockets: list[socket.socket] = []
        sandbox.callback(self.listener.shutdown, socket.SHUT_RDWR)
        start_thread(self.accept_connections)

    def set_connected(self, is_connected: bool) -> None:
        """While `is_connected` is false, closes all existing and new connections."""
        self.is_connected = is_connected
        while not is_connected and self.sockets:
            with suppress(OSError):
                self.sockets.pop().shutdown(socket.SHUT_RDWR)

    def filter_bytes(self, data: bytes, is_response: bool, connection_age_s: float) -> bytes:
        """Returns the bytes to forward. Blocking here delays this direction."""
        return data

    def accept_connections(self) -> None:
        with self.listener, suppress(OSError):
            while True:
                start_thread(self.serve_client, self.listener.accept()[0])

    def serve_client(self, client: socket.socket) -> None:
        with client, suppress(OSError), socket.socket() as server:
            self.sockets += [client, server]
            if self.is_connected:
                server.connect(("127.0.0.1", self.target_port))
                start_thread(self.forward_bytes, client, server, False)
                self.forward_bytes(server, client, True)

    def forward_bytes(
        self, source: socket.socket, destination: socket.socket, is_response: bool
    ) -> None:
        start_time = time.monotonic()
        with suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(65536):
                age_s = time.monotonic() - start_time
                destination.sendall(self.filter_bytes(data, is_response, age_s))
        with suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


class UdpProxy:
    """Intercepts the datagrams to `ports`, and adds half of `round_trip_s` in each direction.

    Each datagram also waits for a random time of up to `jitter_s`.
    A subclass can override `filter_datagram`.
    """

    IP = "127.0.0.5"

    def __init__(self, sandbox: Sandbox, *ports: int) -> None:
        self.round_trip_s = self.jitter_s = 0.0
        self.listeners = {self.bind_socket(port): port for port in ports}
        run_command(
            "nft",
            "add table ip radio; add chain ip radio output { type nat hook output priority -100; };"
            f"add rule ip radio output ip saddr != {self.IP} "
            f"udp dport {{ {', '.join(map(str, ports))} }} dnat to {self.IP}",
        )
        self.is_closed = threading.Event()
        sandbox.callback(self.is_closed.set)
        start_thread(self.forward_datagrams)

    def filter_datagram(self, payload: bytes, is_response: bool) -> bytes | None:
        """Returns the payload to forward, or None to drop the datagram."""
        return payload

    def bind_socket(self, port: int) -> socket.socket:
        result = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        result.bind((self.IP, port))
        return result

    def forward_datagrams(self) -> None:
        upstreams: dict[tuple[socket.socket, Address], socket.socket] = {}
        routes: dict[socket.socket, tuple[socket.socket, Address]] = {}
        queue: list[tuple[float, int, socket.socket, bytes, Address]] = []
        sequence = itertools.count()
        while not self.is_closed.is_set():
            timeout_s = max(0.0, queue[0][0] - time.monotonic()) if queue else 1
            for receiver in select.select([*self.listeners, *routes], [], [], timeout_s)[0]:
                payload, source = receiver.recvfrom(65536)
                if receiver in routes:
                    sender, destination = routes[receiver]
                else:
                    route = (receiver, source)
                    if route not in upstreams:
                        upstreams[route] = self.bind_socket(0)
                        routes[upstreams[route]] = route
                    sender, destination = upstreams[route], ("127.0.0.1", self.listeners[receiver])
                if (filtered := self.filter_datagram(payload, receiver in routes)) is not None:
                    delay_s = self.round_trip_s / 2 + random.uniform(0, self.jitter_s)
                    send_time = time.monotonic() + delay_s
                    entry = (send_time, next(sequence), sender, filtered, destination)
                    heapq.heappush(queue, entry)
            while queue and queue[0][0] <= time.monotonic():
                _, _, sender, payload, destination = heapq.heappop(queue)
                sender.sendto(payload, destination)
