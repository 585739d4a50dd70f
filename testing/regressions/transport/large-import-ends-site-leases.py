#!/usr/bin/env python3
# expected-failure
"""Imports robots into a site behind 2 Mbit/s, and measures how long a running robot has no lease.

--control imports them into another site.
"""

import json
import os
import socket
import time

from transport_harness import GATEWAY_PORT, Cluster, require_condition, run_reproduction

ROBOT_COUNT = int(os.environ.get("ROBOT_COUNT", 10000))
SAMPLE_INTERVAL_S = 0.1
OBSERVATION_DURATION_S = 20


def has_lease() -> bool:
    try:
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect("agent/agent.sock")
            connection.sendall(b'{"method": "get_motion"}\n')
            with connection.makefile() as stream:
                stream.readline()
                return bool(json.loads(stream.readline())["mode"] == "normal")
    except (FileNotFoundError, ConnectionRefusedError):
        return False


def start_agent(cluster: Cluster) -> None:
    """Enrols a robot in the site north, and waits until its agent has a lease."""
    result = cluster.run_qlease(
        f"agent init observer --site north --gateway 127.0.0.1:{GATEWAY_PORT} "
        "--trust-bundle trust-bundle.toml --dir agent --output json"
    )
    key_hash = json.loads(result.stdout)["key_hash"]
    cluster.run_operator(
        f"robot enrol observer --site north --zone dock --key-hash {key_hash} --yes --timeout 60"
    )
    command = [cluster.binary, "agent", "run", "--config", "agent/agent.toml"]
    cluster.spawn_process("site", command, "agent.log")
    require_condition(has_lease, 60, "the agent's first lease")


def measure_time_without_lease(duration_s: float) -> float:
    """Counts samples instead of elapsed time, so that a stall of the host adds little."""
    sample_count = 0
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        sample_count += not has_lease()
        time.sleep(SAMPLE_INTERVAL_S)
    return sample_count * SAMPLE_INTERVAL_S


def check_bug(cluster: Cluster) -> tuple[bool, str]:
    cluster.start_cluster(("north", "south"))
    cluster.register_gateway()
    cluster.start_gateway()
    start_agent(cluster)
    cluster.limit_link(2000)
    cluster.import_robots(ROBOT_COUNT, "south" if cluster.is_control else "north")
    initial_size = cluster.read_received_size()
    duration_s = measure_time_without_lease(OBSERVATION_DURATION_S)
    return (
        duration_s > 0,
        f"the robot had no lease for {duration_s:.1f} s of {OBSERVATION_DURATION_S} s, and the "
        f"site received {(cluster.read_received_size() - initial_size) / 1e6:.1f} MB",
    )


run_reproduction(check_bug)
