#!/usr/bin/env python3
"""Restarts each gateway as soon as the other is ready. The control waits 6 s between them."""

from concurrent.futures import ThreadPoolExecutor
from time import sleep

from gateway_harness import measure_limits, run_reproduction


def reproduce_bug(cluster, is_control):
    def restart_gateways():
        for _ in range(4):
            for index in range(2):
                cluster.stop_process(cluster.gateways[index])
                cluster.start_gateway(index)
                sleep(6 if is_control or index else 0)

    cluster.start_site()
    agents = cluster.start_agents(6)
    with ThreadPoolExecutor() as executor:
        restarts = executor.submit(restart_gateways)
        limited_s, description = measure_limits(agents, 55)
        restarts.result()
    return limited_s > 0.1, description


run_reproduction(reproduce_bug)
