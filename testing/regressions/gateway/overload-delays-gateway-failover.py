#!/usr/bin/env python3
"""Kills one of two gateways while the radio's round trip is 120 ms, after 9 s with 300 ms.

The control has 120 ms throughout.
"""

import time

from gateway_harness import Cluster, run_reproduction, wait_for_full_speed
from radio_proxy import RadioProxy

# Samples are counted instead of seconds, so that a stall of the host adds none.
SAMPLE_INTERVAL_S = 0.05
EXPIRED_SAMPLE_COUNT_MAX = 15
SAMPLE_COUNT = 160
ATTEMPT_COUNT_MAX = 2


def reproduce_bug(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    proxy = RadioProxy()
    cluster.start_site()
    agents = cluster.start_agents(6)
    for attempt_index in range(ATTEMPT_COUNT_MAX):
        gateway_index = attempt_index % 2
        proxy.round_trip_s = 0.12 if is_control else 0.3
        for _ in range(180):
            time.sleep(SAMPLE_INTERVAL_S)
        proxy.round_trip_s = 0.12
        cluster.gateways[gateway_index].kill()
        cluster.gateways[gateway_index].wait()
        limited_count = expired_count = 0
        for _ in range(SAMPLE_COUNT):
            time.sleep(SAMPLE_INTERVAL_S)
            reasons = [agent.get_limit_reason(agents) for agent in agents]
            limited_count += any(reasons)
            expired_count += not all(agent.has_lease() for agent in agents)
        if expired_count > EXPIRED_SAMPLE_COUNT_MAX:
            break
        proxy.round_trip_s = 0.0
        cluster.start_gateway(gateway_index)
        wait_for_full_speed(agents)
    return expired_count > EXPIRED_SAMPLE_COUNT_MAX, (
        f"of {SAMPLE_COUNT} samples, {limited_count} had a limited robot "
        f"and {expired_count} one without a lease"
    )


run_reproduction(reproduce_bug)
