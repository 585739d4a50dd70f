#!/usr/bin/env -S python3 -B
"""Two robots meet while both list 64 switched-off robots as approaching. The control lists none."""

import queue
import socket
import threading
import time

from client_fixture import drop_packets, poll_until, run_reproduction

RADIO_DELAY_S = 0.015


def start_delay_relay(gateway):
    """Return the address of a relay that delays datagrams by RADIO_DELAY_S in each direction."""
    host, _, port = gateway.rpartition(":")
    gateway_address, pending = (host, int(port)), queue.SimpleQueue()
    relay = socket.socket(type=socket.SOCK_DGRAM)
    relay.bind((host, 0))

    def receive_replies(upstream, robot_address):
        while True:
            payload = upstream.recv(2048)
            pending.put((time.monotonic() + RADIO_DELAY_S, relay, payload, robot_address))

    def receive_requests():
        upstreams = {}
        while True:
            payload, source = relay.recvfrom(2048)
            if source not in upstreams:
                upstreams[source] = socket.socket(type=socket.SOCK_DGRAM)
                upstreams[source].bind((host, 0))
                threading.Thread(
                    target=receive_replies, args=(upstreams[source], source), daemon=True
                ).start()
            pending.put(
                (time.monotonic() + RADIO_DELAY_S, upstreams[source], payload, gateway_address)
            )

    def send_datagrams():
        while True:
            due_at, sender, payload, destination = pending.get()
            time.sleep(max(0, due_at - time.monotonic()))
            sender.sendto(payload, destination)

    for function in (receive_requests, send_datagrams):
        threading.Thread(target=function, daemon=True).start()
    return f"{host}:{relay.getsockname()[1]}"


def reproduce_bug(cluster):
    options = [
        "--trust-bundle",
        cluster.directory / "cluster/trust-bundle.toml",
        "--gateway",
        start_delay_relay(cluster.gateways["north"][0]),
    ]
    for gateway in cluster.gateways["north"]:
        # The agents also learn the direct addresses, which have no delay.
        drop_packets(f"udp sport 7901-7902 udp dport {gateway.rpartition(':')[2]}")
    first, second = (
        cluster.start_agent(f"amr-{index}", f"--listen=127.0.0.1:{7900 + index}", *options)
        for index in (1, 2)
    )
    parked_ids = [f"parked-{index}" for index in range(64)]
    cluster.import_robots("north", dict.fromkeys(parked_ids, ""))
    approaching = [] if cluster.is_control else parked_ids
    for _ in range(100):
        first.check_surroundings([], approaching)
        second.check_surroundings([], approaching)
        time.sleep(0.1)
    met_at = time.monotonic()
    if poll_until(
        lambda: (
            first.has_full_speed(["amr-2"], approaching)
            & second.has_full_speed(["amr-1"], approaching)
        ),
        30,
        0.1,
    ):
        delay_s = time.monotonic() - met_at
        return delay_s > 5, f"the robots trust each other after {delay_s:.1f} s"
    return (
        True,
        "no mutual trust after 30 s: "
        f"{first.check_surroundings(['amr-2'], approaching)['untrusted']}",
    )


run_reproduction(reproduce_bug)
