#!/usr/bin/env python3
"""Gives four robots a radio with a round trip of 300 ms and no loss. The control has 50 ms."""

import time

from gateway_harness import Cluster, run_reproduction
from radio_proxy import RadioProxy

# Samples are counted instead of seconds, so that a stall of the host adds none.
SAMPLE_INTERVAL_S = 0.05
UNTRUSTED_SAMPLE_COUNT_MAX = 60
SAMPLE_COUNT = 1000


def reproduce_bug(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    proxy = RadioProxy()
    cluster.start_site()
    agents = cluster.start_agents(4)
    proxy.round_trip_s = 0.05 if is_control else 0.3
    untrusted_count = sample_count = 0
    while sample_count < SAMPLE_COUNT and untrusted_count <= UNTRUSTED_SAMPLE_COUNT_MAX:
        time.sleep(SAMPLE_INTERVAL_S)
        sample_count += 1
        untrusted_count += "no_key_proof" in [agent.get_limit_reason(agents) for agent in agents]
    return untrusted_count > UNTRUSTED_SAMPLE_COUNT_MAX, (
        f"a robot lacked a neighbour's key proof in {untrusted_count} of {sample_count} samples"
    )


run_reproduction(reproduce_bug)
