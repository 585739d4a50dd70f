#!/usr/bin/env python3
"""Measure this host's clock against a reference host's, to find `--clock-error-ms`."""

import argparse
import socket
import struct
import time

PORT = 7002
SAMPLE_COUNT = 20
TIMEOUT_S = 0.5
TIMESTAMP = struct.Struct("!d")


def serve_time(address: str) -> None:
    """Answer each datagram with its timestamp followed by this host's time."""
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind((address, PORT))
        while True:
            request, source = server.recvfrom(TIMESTAMP.size)
            server.sendto(request + TIMESTAMP.pack(time.time()), source)


def measure_offset(host: str) -> tuple[float, float]:
    """Return the clock of `host` minus this host's, and the bound on its error, in seconds."""
    samples = []
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.connect((host, PORT))
        client.settimeout(TIMEOUT_S)
        for _ in range(SAMPLE_COUNT):
            client.send(TIMESTAMP.pack(time.time()))
            try:
                reply = client.recv(2 * TIMESTAMP.size)
            except (TimeoutError, ConnectionRefusedError):
                time.sleep(TIMEOUT_S)
                continue
            (sent_at,), (remote_time,) = TIMESTAMP.iter_unpack(reply)
            half_round_trip = (time.time() - sent_at) / 2
            samples.append((remote_time - sent_at - half_round_trip, half_round_trip))
    if not samples:
        raise SystemExit(f"{host} answered none of {SAMPLE_COUNT} requests")
    return min(samples, key=lambda sample: sample[1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "action", choices=["serve", "measure", "step"], help="step also sets this host's clock"
    )
    parser.add_argument("host", help="the reference host, or the address on which it listens")
    arguments = parser.parse_args()
    if arguments.action == "serve":
        serve_time(arguments.host)
    if arguments.action == "step":
        offset_s, _ = measure_offset(arguments.host)
        time.clock_settime(time.CLOCK_REALTIME, time.time() + offset_s)
    offset_s, error_s = measure_offset(arguments.host)
    print(f"offset_ms {offset_s * 1e3:.3f} error_ms {error_s * 1e3:.3f}")


if __name__ == "__main__":
    main()
