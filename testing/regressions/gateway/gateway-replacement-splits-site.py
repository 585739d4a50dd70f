#!/usr/bin/env python3
"""Publishes gateway 1 instead of gateway 0; both keep running. The control publishes both.

The measurement lasts until the robots have left gateway 0.
"""

from gateway_harness import measure_limits, run_reproduction


def reproduce_bug(cluster, is_control):
    cluster.start_site(gateway_count=1)
    agents = cluster.start_agents(6)
    cluster.start_gateway(1)
    measure_limits(agents, 20)
    addresses = ["127.0.0.1:7500", "127.0.0.1:7501"] if is_control else ["127.0.0.1:7501"]
    limited_s, description = cluster.measure_change(
        agents, 130, "site", "set-gateways", "north", *addresses
    )
    return limited_s > 1, description


run_reproduction(reproduce_bug)
