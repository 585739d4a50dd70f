#!/usr/bin/env -S python3 -B
"""Replaces the IPv4 gateway through which a robot joined with an IPv6 gateway.

The control's new gateway has an IPv4 address.
"""

import time

from gateway_harness import Cluster, poll_until, run_reproduction, wait_until


def reproduce_bug(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.start_site(gateway_count=1)
    (agent,) = cluster.start_agents(1)
    host = "127.0.0.1" if is_control else "[::1]"
    cluster.start_gateway(1, listen_ip=host)
    cluster.publish_gateways(1, host=host)
    wait_until(
        lambda: f"{host}:7501" in str(agent.send_request("get_status")),
        "the agent learns the new gateway",
        timeout_s=120,
    )
    cluster.stop_process(cluster.gateways[0])
    time.sleep(4)
    has_lease = poll_until(agent.has_lease, 10)
    return not has_lease, f"after the old gateway's stop: {agent.send_request('get_motion')}"


run_reproduction(reproduce_bug)
