#!/usr/bin/env python3
"""Publishes a gateway and replaces the stopped replica 0 while a robot is off.

The control omits the replacement.
"""

import time

from gateway_harness import measure_limits, run_reproduction, wait_until


def reproduce_bug(cluster, is_control):
    cluster.start_site(gateway_count=1)
    (agent,) = cluster.start_agents(1)
    cluster.stop_process(agent.process)
    cluster.start_gateway(1)
    cluster.publish_gateways(0, 1)
    time.sleep(12)
    cluster.stop_process(cluster.replicas[0])
    if not is_control:
        cluster.create_replica(0, "new")
        cluster.submit_change("cluster", "replace-replica", 0, "--public-key", "new/replica.pub")
    agent.start_process()
    wait_until(agent.has_lease, "the restarted agent has a lease")
    time.sleep(60)
    cluster.stop_process(cluster.gateways[0])
    limited_s, description = measure_limits([agent], 12)
    return limited_s > 3, f"in 12 s after the old gateway stopped, {description}"


run_reproduction(reproduce_bug)
