#!/usr/bin/env python3
"""Revokes a robot whose gateway listens on IPv4, under a name that also has an IPv6 address.

The control's name has no IPv6 address.
"""

import time
from pathlib import Path

from gateway_harness import SetupError, run_reproduction, wait_for_full_speed

ROUND_COUNT = 5


def measure_early_end(cluster, agent):
    """Revokes `agent`, and returns how many seconds before its deadline its lease ended."""
    process = cluster.start_change("robot", "revoke", agent.robot_id)
    deadline_s, end_time = 0, time.monotonic() + 60
    while (motion := agent.send_request("get_motion"))["mode"] == "normal":
        deadline_s = motion["valid_until_us"] / 1e6
        if time.monotonic() > end_time:
            raise SetupError("the revoked robot keeps its lease")
        time.sleep(0.01)
    remaining_s = deadline_s - time.clock_gettime(time.CLOCK_BOOTTIME)
    if process.wait():
        raise SetupError(f"robot revoke exited with {process.returncode}")
    return remaining_s


def reproduce_bug(cluster, is_control):
    cluster.start_cluster()
    with Path("hosts").open("a") as hosts:
        hosts.write("127.0.0.1 gateway.test\n" + ("" if is_control else "::1 gateway.test\n"))
    cluster.start_gateway(0)
    cluster.publish_gateways(0, host="gateway.test")
    agents = cluster.start_agents(1, listen_address="[::]:0")
    remaining = []
    for _ in range(ROUND_COUNT):
        remaining.append(round(measure_early_end(cluster, agents[0]), 2))
        cluster.submit_change("robot", "reinstate", agents[0].robot_id)
        wait_for_full_speed(agents)
    return max(remaining) < 0.1, f"the lease ended {remaining} s before its deadline"


run_reproduction(reproduce_bug)
