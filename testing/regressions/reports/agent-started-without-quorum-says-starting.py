#!/usr/bin/env python3
"""Restarts an agent while three replicas are down, and samples its reason. --control omits the
restart.
"""

import time

from reports_harness import (
    IS_CONTROL,
    Gateway,
    count_reasons,
    publish_gateways,
    run_scenario,
    start_agents,
    stop_processes,
)


def check_scenario(replicas):
    publish_gateways(Gateway(0).address, Gateway(1).address)
    (agent,) = start_agents(1)
    stop_processes(replicas[:3])
    time.sleep(6)
    if not IS_CONTROL:
        stop_processes([agent.process])
        agent.start_process()
    time.sleep(10)
    counts = count_reasons([agent], 20)
    return counts[
        "starting"
    ] > 0, f"reasons from 16 s to 36 s after the loss of the quorum: {dict(counts)}"


run_scenario(check_scenario)
