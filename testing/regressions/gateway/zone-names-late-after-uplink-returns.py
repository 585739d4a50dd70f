#!/usr/bin/env python3
"""Starts robots during an uplink outage of 24 s. The control starts them when it ends."""

import time

from gateway_harness import UPLINK_IP, measure_limits, run_reproduction, run_shell, wait_until


def reproduce_bug(cluster, is_control):
    cluster.start_site(gateway_count=1)
    agents = cluster.start_agents(10)
    for process in [agent.process for agent in agents] + [cluster.gateways[0]]:
        cluster.stop_process(process)
    cluster.start_gateway(0)
    run_shell(f"ip route add unreachable {UPLINK_IP}/32 table local")
    run_shell(
        "nft 'add table ip uplink; add chain ip uplink input "
        f"{{ type filter hook input priority 0; }}; add rule ip uplink input ip saddr {UPLINK_IP} "
        "drop'"
    )
    time.sleep(4)
    for agent in agents:
        if not is_control:
            agent.start_process()
        time.sleep(2)
    run_shell(f"nft delete table ip uplink && ip route del unreachable {UPLINK_IP}/32 table local")
    for agent in agents if is_control else []:
        agent.start_process()
    wait_until(lambda: all(agent.has_lease() for agent in agents), "all robots have leases")
    limited_s, description = measure_limits(agents, 25)
    return limited_s > 4, f"after all robots had leases, {description}"


run_reproduction(reproduce_bug)
