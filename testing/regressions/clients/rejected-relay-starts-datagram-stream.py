#!/usr/bin/env -S python3 -B
"""Sends a `relay_datagram` that the agent rejects, and then polls `get_motion` on that connection.

The control's rejected request has an unknown method.
"""

import json
import socket
import time
from typing import Any

from client_fixture import Cluster, SetupError, run_reproduction

OVERSIZED_PAYLOAD = "00" * 2000
RENEWAL_TIMEOUT_S = 60
# Longer than a lease, so the agent has received a datagram in between.
LEASE_EXTENSION_US = 4_000_000


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    agent = cluster.start_agent("amr-1")
    connection = socket.socket(socket.AF_UNIX)
    connection.settimeout(RENEWAL_TIMEOUT_S)
    connection.connect(str(agent.socket_path))
    stream = connection.makefile("r")
    stream.readline()

    def send_request(method: str, **fields: str) -> dict[str, Any]:
        connection.sendall(json.dumps({"method": method, **fields}).encode() + b"\n")
        return dict(json.loads(stream.readline()))

    method = "unknown_method" if cluster.is_control else "relay_datagram"
    response = send_request(method, address=cluster.gateways["north"][0], payload=OVERSIZED_PAYLOAD)
    if response["type"] != "error":
        raise SetupError(f"{method} returned {response}, expected an error")
    deadline = time.monotonic() + RENEWAL_TIMEOUT_S
    expiry_times: list[int] = []
    while time.monotonic() < deadline:
        response = send_request("get_motion")
        if response["type"] != "motion":
            return True, f"get_motion returned the type {response['type']}, expected motion"
        if response["mode"] == "normal":
            expiry_times.append(response["valid_until_us"])
            if expiry_times[-1] - expiry_times[0] > LEASE_EXTENSION_US:
                return False, "each get_motion returned the type motion"
        time.sleep(0.1)
    raise SetupError(f"no renewal within {RENEWAL_TIMEOUT_S} s")


run_reproduction(reproduce_bug)
