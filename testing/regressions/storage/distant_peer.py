"""Restarts replica 0 while two replicas are down and its link to replica 1 is delayed."""

import contextlib
import queue
import socket
import threading
import time
from pathlib import Path

from storage_harness import Cluster, poll_until

PROXY_PORT = 8100
READY_TIMEOUT_S = 25


def forward_bytes(source: socket.socket, destination: socket.socket, delay_s: float) -> None:
    chunks: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()

    def send_chunks() -> None:
        with contextlib.suppress(OSError):
            for send_time, data in iter(chunks.get, (0, b"")):
                time.sleep(max(0, send_time - time.monotonic()))
                destination.sendall(data)
            destination.shutdown(socket.SHUT_RDWR)

    destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    threading.Thread(target=send_chunks, daemon=True).start()
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            chunks.put((time.monotonic() + delay_s, data))
    chunks.put((0, b""))


def accept_connections(listener: socket.socket, delay_s: float) -> None:
    """Forwards each connection to replica 1, and delays that direction by `delay_s`."""
    while True:
        client, _ = listener.accept()
        with contextlib.suppress(OSError):
            server = socket.create_connection(("127.0.0.1", 7401))
            for arguments in (client, server, delay_s), (server, client, 0):
                threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()


def check_restart(cluster: Cluster, round_trip_s: float) -> tuple[bool, str]:
    cluster.start_cluster()
    arguments = socket.create_server(("127.0.0.1", PROXY_PORT)), round_trip_s
    threading.Thread(target=accept_connections, args=arguments, daemon=True).start()
    config_file, port = Path("replica-0/replica.toml"), cluster.network.get_port(0, 1)
    config_file.write_text(config_file.read_text().replace(f":{port}", f":{PROXY_PORT}"))
    cluster.stop_replicas([0, 5, 6])
    # Otherwise the connection that replica 1 opens bypasses the delay.
    cluster.network.block_links([0], [1])
    cluster.start_replicas([0])
    if poll_until(lambda: cluster.get_ready_count() == 5, READY_TIMEOUT_S):
        return False, "five replicas are ready"
    status = cluster.get_status()
    return True, (
        f"{status['ready_count']} replicas are ready after {READY_TIMEOUT_S} s; "
        f"replica 0: {status['replicas'][0]['problem']}"
    )
