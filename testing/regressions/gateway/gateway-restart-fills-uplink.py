#!/usr/bin/env python3
"""Restarts one of two gateways that share an uplink of 0.5 Mbit/s. The control only stops it."""

from gateway_harness import limit_uplink, measure_limits, run_reproduction, wait_for_full_speed


def reproduce_bug(cluster, is_control):
    cluster.start_site()
    cluster.import_robots(1400)
    agents = cluster.start_agents(6)
    limit_uplink(500)
    measure_limits(agents, 5)
    cluster.stop_process(cluster.gateways[1])
    wait_for_full_speed(agents)
    if not is_control:
        cluster.start_gateway(1, should_wait=False)
    # One decision in 3 s is the rate for which the deployment guide gives 0.5 Mbit/s.
    results = [
        cluster.measure_change(agents, 3, "robot", "admit", f"robot-{index}", "--to-zone", "aisle")
        for index in range(10)
    ]
    limited_s = sum(duration_s for duration_s, _ in results)
    return (
        limited_s > 0.5,
        f"robots were limited for {limited_s:.1f} s of 30 s; in the worst 3 s, {max(results)[1]}",
    )


run_reproduction(reproduce_bug)
