#!/usr/bin/env python3
"""Restarts all servers, and starts robots during the 20 s in which three replicas are still down.

The control starts the robots together with those three replicas.
"""

import time

from gateway_harness import Cluster, measure_limits, run_reproduction, wait_until

LIMITED_DURATION_MAX_S = 7


def reproduce_bug(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.start_site(gateway_count=1)
    agents = cluster.start_agents(10)
    servers = [cluster.gateways[0], *cluster.replicas.values()]
    for process in [agent.process for agent in agents] + servers:
        cluster.stop_process(process)
    for index in range(4):
        cluster.start_replica(index, f"replica-{index}")
    cluster.start_gateway(0, should_wait=False)
    for agent in agents:
        time.sleep(2)
        if not is_control:
            agent.start_process()
    for index in range(4, 7):
        cluster.start_replica(index, f"replica-{index}")
    for agent in agents if is_control else []:
        agent.start_process()
    wait_until(lambda: all(agent.has_lease() for agent in agents), "all robots have leases")
    limited_s, description = measure_limits(agents, 17)
    return limited_s > LIMITED_DURATION_MAX_S, f"after all robots had leases, {description}"


run_reproduction(reproduce_bug)
